# A reader of "held" knows what is held, or raises

**Problem.** In a folder or a bucket, a reader that cannot call the job's coordinator has one of its own, which sees only the record. That answered `"held"` with the last commit and a warning. Each report of this had added a wait: 10 s for room, 30 s for a cut link, a minute for silent hosts, half of `timeout` for any of them, and a note not to wait for the same leader twice. A fault that lasted a second longer still sent an inference worker back by up to `commit_every`.

**The rule.** While the record has a launch of another coordinator that may hold a snapshot, a restore of `"held"` is not answered. The reader tries the leader every 2 s, and raises at its own `timeout`. It gets the last commit once the record says that the job has ended with nothing left, or that the snapshot was given up.

**Options.** Longer waits only move the edge. Raising at once fails readers that a short fault would have let through: in the simulator they now outlast 200 s of full storage, a cut or a pause. Reading the snapshot's step from the record would take a write for each snapshot.

**Cost.** A reader behind a firewall, or with a key that may only read, must use a plain restore beside a job with snapshots. So must any reader of a job that was killed with all its agents, until a restart or a rewind has given that job's snapshot up.

**What the tests found.** Barring only new restores was not enough. With two hosts of which one reached the job, the leader pinned a snapshot, the launch then moved to the other host's coordinator, and that took the snapshot for lost and fell back to the commit. The same bar now holds for a pin that is still tentative. And restores are answered in order, so one that all ranks have given up is dropped, or it would block the plain restore after it.

**What stays.** A plain restore still gives silent hosts a minute, since the last commit is a right answer to it. A reader of several ranks still waits 10 s for room as it joins, since its ranks cannot join each other later. A leader that has the job's launch still gives a snapshot up [by its own rule](giving-a-snapshot-up.md), and says so.

## A job that is preempted

The rule turned a known delay into an error. If a job's last call was a `save`, and its agents got SIGTERM within a moment of its workers' death, nobody recorded that nothing was left. A restart then waited a minute, and a reader of `"held"` would now have raised for good. Of twelve timings, two showed it.

A leader that stops cannot record the launch's end, since the workers may go on under new agents. But it can record that the launch is *drained*, if it has heard all ranks and none has anything in flight. That only says that no snapshot is left, and is taken back before another is held. The restart no longer waits either.
