# Open in part: the last of three domains could not be read

**How it showed.** The tester of [the fix for two leaders](bug-two-leaders-give-a-stale-latest.md) committed a step while one of three domains was dead, and killed a second. The step was whole, but restores timed out, and `recover --force` reported success and changed nothing (`last_domain_cannot_be_read`). That fix had caused this.

**Cause.** The two silent domains could be serving a successor on a copy of the etcd. A forced quorum needed two domains.

**Fix.** A store with one coordinator reads its last domain again, as that page says. With several, `recover --force` now accepts one domain if the leader cannot rule a successor out. Saves still need two, and the others become witnesses again when they return.

**Test.** `test_it_is_read_after_a_forced_recovery_and_the_store_saves_again_once_the_others_return` in `tests/simulation/cases/test_undisturbed_nodes.py`.

**What is open.** With several coordinators, the restore still needs that command. The nodes alone cannot tell this from a partition in which the dead node has returned on a successor's side, and there the leader gave an older step. A wrong answer is worse than a stop that names its remedy, so the rule stays.

The same holds for a leader whose term most disks could not store, if half of the nodes are then lost. They could still be serving the leader before it. There `recover --force` helps only once a disk takes records again.

A fix is left to try for both: the leader could ask the other coordinators that the nodes list whether they have led since its term began. The same file has an expected failure for each.
