# A record that outgrew etcd's limit deposed every leader

**How it showed.** The review of 9c4015d found this three times: `full_record_stops_every_leader`, `keeping_all_steps_deposes_the_leader` and `large_record_deposes_every_leader`. Once a run's record had about 787 kB, each of its saves ended term after term until its deadline, and no log said why. About 6,500 kept steps did that, and so did 254 restarts whose saves had warnings.

**Cause.** The leader took etcd's refusal for a write in doubt. And each launch that owned a checkpoint kept the full texts of its outcomes.

**Fix.** The catalog raises `TooLargeError`, which ends no term unless an earlier try of that write got no answer. The change is refused with the remedy, so a save fails at once. A commit holds the run twice and meets the limit first, which leaves joins, pins and `rm` as much room again. A launch that joins drops the warnings of older launches that are fenced or idle, and shortens their reasons, but for the last four. `status` warns from 60% of etcd's default limit.

**Test.** `tests/simulation/cases/test_large_records.py`, `tests/unit/test_record_size.py`, and `tests/contract/test_catalog.py` for the words in which a real etcd refuses.

**Cost.** A host that asks about a save only after five more launches have joined gets its outcome without the warnings.

**Still open.** The bound itself remains. A run on etcd cannot keep a year of commits at one every 20 minutes, which `test_a_run_can_keep_a_year_of_commits` shows as an expected failure. Lifting it means splitting the record over several keys, and the record copies with it.
