# An unsealed snapshot displaces none

**The rule.** If no snapshot is held, `needless` keeps the newest that all hosts have sealed, with or without mirrors. While a host has yet to report the newest snapshot, all after the held one stay.
A first version kept all older snapshots until the newest was sealed, and only without mirrors. The history checker saw needless skips under it, and it left out jobs whose mirrors had all failed.

**The tests.** `test_a_snapshot_that_a_host_has_given_up_does_not_displace_the_one_before` began by demanding that a `staged` snapshot of which no host had reported a part displaces the one before. That is [the loss itself](../hosts-tell-their-past.md).
It now seals the older snapshot, and demands that both stay until the newer one is reported and sealed. Its two old assertions follow, with the same expected values.
In `test_endings.py`, two cases that were expected to fail must now pass, and two cases with failing mirrors are new.

**Second reading.** The author of the first version read today's rule, which another wrote, and accepts it. It keeps all that 6a8171e8 kept, the seal adds at most one snapshot, and no test is less strict than there. Three limits remain:

- Workers do not know of the rule, so a `save` can take the sealed snapshot's arena. `test_taken_arenas.py` shows it.
- If the leader knows of no sealed snapshot, as when a replaced agent has reported both parts and falls silent before it seals either, the older one is released as before. This was not tried.
- Beside a held snapshot, an unsealed one still displaces a sealed one that is only staged. The held one stays, so no promise is broken.
