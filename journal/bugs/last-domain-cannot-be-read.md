# Open in part: the last of three domains could not be read

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The tester of [the fix for two leaders](two-leaders-give-a-stale-latest.md) committed a step while one of three domains was dead, and killed a second. The step was whole, but restores timed out, and `recover --force` reported success and changed nothing (`last_domain_cannot_be_read`). That fix had caused this.

**Cause.** The two silent domains could be serving a successor on a copy of the etcd. A forced quorum needed two domains.

**Fix.** A store with one coordinator reads its last domain again, as that page says. With several, `recover --force` now accepts one domain if the leader cannot rule a successor out. Saves still need two, and the others become witnesses again when they return.

**Test.** `test_it_is_read_after_a_forced_recovery_and_the_store_saves_again_once_the_others_return` in `tests/simulation/cases/test_undisturbed_nodes.py`.

A leader whose term most disks could not store used to stall in the same way after the loss of half of its nodes. [That is fixed](a-new-leader-does-not-displace-the-old-one.md).

**What is open.** With several coordinators, the restore still needs that command. Commit 9c4015d read the last domain without it. The same file has the expected failure.

**Why no fix is possible.** Let L be the leader, S its standby, and a, b and c the nodes. Node c dies, step 1 is committed on a and b, and b dies.
- In the first history nothing else happens. The restore should get step 1.
- In the second, a partition then parts L, S, a and the reader from the rest. Beyond it, an operator who takes them for lost starts a coordinator N on a copy of the etcd, and starts b and c for it. N hears two of three domains, and b shows that the copy lacks no commit. That is all that it would see after the loss of one domain, so it must serve, and step 2 is committed.

L, S, their etcd, a and the reader get the same messages in both, and hold the same bytes. So L gives both the same answer, and step 1 is wrong in the second. A lease would only make N wait: L would have to stop when it runs out, in the first history too. Asking S whether it has led does not help, since it has not in either. It would only catch a successor that is S itself. N can also take over S's address on its side, so that no node's `--store` changes.

`test_a_leader_that_sees_just_the_same_and_hears_its_standby_may_have_a_successor` plays the second history, and any change that lets the last domain be read for good makes it fail. So one of the two must be given up, and a fault may cost time but never a right answer. The restore's error and `status` name the remedy. A store with one coordinator makes the other choice, and [has the wrong answer](two-leaders-give-a-stale-latest.md) among its known issues.
