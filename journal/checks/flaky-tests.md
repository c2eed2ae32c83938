# Tests that failed now and then

[Another page](../replaced-tests/floors-and-races.md) says what each change does to a test's strictness.

| Failure | Cause | Fix |
|---|---|---|
| The history of a bucket had 1,696 kB from memory during faults, against a floor of 4,500. | The floor is one to three restores. Three more runs without servers had 1.2, 1.8 and 6.3 times the floor. | A rate near its floor makes the run longer. |
| `test_a_new_leader_completes_the_retention...`, once in 24 runs under load | It polled for a status that lasts only while the nodes take the new term. | A proxy holds the leader there. |
| A segmentation fault in `test_copies.py`, inside torch's `find_torch_dispatch_rule` | Two ranks' threads were the first to use an operator on a stand-in tensor. Torch made two objects for it, and kept a bare pointer to the one that was later freed. Forcing that order gave the same crash. | The stand-in keeps those objects alive. |
| History: 52 violations, all in the first 21 launches | They began 10 s before the store served, with a timeout of 15 s. | They wait for the store. |
| History: a copy "was waited for until 5.3 s" | The rank had spent that time on a note to the conductor, which was counting its floors. | That time is left out. |
| History: `RefusedError`, "has ended on rank 0 without its bytes" | Rank 0 had heard of the fence and closed before the restore. The checker knew only of kills. | It knows this cause too. |
| History: a snapshot "was skipped, though every rank had an arena" | A new writer had restored an older snapshot of the live job, which keeps that arena for it. A reader was probably using the second arena. | The checker knows of the first. |
| History: three joins timed out after 15 s with no fault in force, with three stores on seven cores | The machine was starved, and one join in ten took 9 s. Each agent has its own session, and Linux gives each session an equal share, so the servers starve first. | The limit stays. The suite now begins with 7 of these stores at once, where it had 16. |
| History: an overlapped `snapshot` blocked for 2.9 s, and failed for its limit of 2 s. | **Not traced.** It was seen once, with eight stores on seven cores. The time went before the copy thread got the copy. | None. |

**A folder or a bucket serves less from memory.** A restore of the swift run got 1.5 to 2.4 MB from memory there, and 4.5 to 6.3 MB with servers. In one record, 70% of those bytes came within a second of a writer's restore.
The likely cause is that readers often coordinate themselves, and so do not know what the job's hosts keep. That is not proved. It costs time, and no answer was wrong.

## How races were brought out

Every integration test ran once with four to nine at a time on seven cores. For about four fifths of them, each server and agent also slept at random after 8% of its event loop's wake-ups, for 40 ms on average and sometimes for 0.6 s. None failed.

## What made the suite long

| Change | Gain by itself |
|---|---|
| Each simulated story began with a full garbage collection, through torch and 4,000 collected tests. Those are now frozen. | 29 cases took 54 s of CPU in place of 78 s, with 18 s of collecting tests in both. |
| Two planted bugs have scripted cases. | About 660 s of two cores, in an earlier run. |
| The simulator's tests run beside the others at the lowest priority. Five tests on real processes had left half of seven cores idle. | Not measured on a whole machine. |
