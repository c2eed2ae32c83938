# A save that raised after a burst of snapshots

The history checker with whole domains (seed 60000001 on 6a8171e8, 557 faults) called one `InvalidInputError` wrong. A rank of that job had never come up. Another rank took four snapshots without waiting, and then called `save`. Two of the snapshots failed just before that call, for the lack of the rank, and the program had looked at neither. docs/api.md says that `save` then raises.

The check allowed that error only if the call was `busy`, which for a save leaves snapshots in flight out. It now asks whether any earlier call lacked its outcome. It still demands two unheard calls that really lack a rank or differ. `test_a_save_may_raise_only_for_two_unheard_snapshots_that_lack_a_rank` shows both sides, and the record of the run now passes.

**Second reading.** A reader who did not write the change accepts it. It allows one more case, and docs/api.md promises that one: failed snapshots count towards the two, and `snapshot` was already allowed to raise there. Both flags are read before the call.
As before, the check does not ask why a rank is lacking. So it would not notice an error that blames the program for a rank that is only cut off for good.
