# The agents of a store that was deleted and made anew never ended

Found by an independent tester.

**How it showed.** A job was killed with a snapshot held, its store was deleted, and it ran again. The first agents still ran 12 minutes later.

**Cause.** [Another store at the address is an outage](a-lost-mount-looked-empty.md), and an outage does not count against a held snapshot.

**A fix that was undone.** The time in which another store answered counted towards ten minutes, after which the agents dropped the snapshot. An agent cannot tell a store that was made anew from a lost mount with a store beneath it, so that [lost held snapshots](timers-cost-a-held-snapshot.md).

**What is left.** The agents of such a job stay until they are stopped. They move the snapshot to disk if the host needs the memory. It is a limit, since the two cases look the same.
