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

## A second search, with five kinds of disturbance

Delays inside the servers had found nothing, and CI then failed again. So the test itself was delayed too, and so were requests and disks.

- **Holds:** each process, or some of its threads, stood still for 20 to 200 ms about once a second.
- **Pauses:** the test slept for up to 2.5 s before a fifth to a third of its own lines.
- **Slow syncs:** one `fsync` in seven took up to 60 ms longer, and one in a hundred up to 0.9 s.
- **Late requests:** a third of all requests to servers and storage waited up to 0.2 s.
- **Quick timers:** hosted coordinators and their followers looked 7 to 20 times as often, on slow storage.

The last three passes ran on six cores, and the others on ten. The cores were mostly full.

| Tests | Disturbance | At once | Passed | Failed |
|---|---|---|---|---|
| The files that are new since 2346c71 | Holds | 7 | 600 | 0 |
| Folders, buckets, readers, voters, restores from memory | Pauses | 20 | 178 | 2 |
| Folders, buckets, readers | Quick timers | 10 | 86 | 1 |
| All of the trainers | Holds | 5 | 154 | 0 |
| Saves, restores, folders, status | Pauses | 24 | 723 | 1 |
| Unit and contract | Holds, slow syncs | 3 | 757 | 0 |
| Integration, stopped after 1,267 of about 2,220 | Holds, slow syncs, late requests | 16 | 1,262 | 3 |
| 17 tests that bound bytes or memory, four times each | Holds | 4 | 68 | 0 |
| Most of the other integration tests, and those of clones again | Holds, slow syncs, late requests | 9 | 694 | 0 |
| The trainers, stopped after 142 | Holds | 3 | 142 | 0 |

[Another page](../replaced-tests/races-with-the-background.md) has the cause and the mend of six of these seven failures, and of four races that only reading found.

**One of the six also showed a fault in the leader.** It ended its term if a refused node had a voter's name while no majority had caught up. That is also true of every term whose first record is on its way. So a clone's node under a dead voter's name ended any term that took over 0.5 s to begin, again and again. Now the voters that are about to catch up count too. `test_a_term_that_is_slow_to_begin_is_not_ended_by_a_clone_s_node_with_a_voter_s_name` failed before the change. No answer was wrong.

**The seventh is not mended.** In `test_an_ailing_peer_does_not_send_its_readers_to_storage`, pauses put 2.6 s between one rank's restore and the others'. The leader waits 2 s for them, by design. The tests that count shared bytes, or a hosted run's terms, likewise need every process to answer within 2 to 3 s, and those of `close` need the storage to.

**A whole run of CI in the middle of this search had two more failures,** and 4,702 passes.

- For `async_save` in a process, DCP frees an ephemeral port and listens on it seconds later. Something else had taken it, and the other rank waited for 600 s. I had seen this race while reading, and wrongly judged it too rare. The tests now give DCP a reserved port, and so does the test of an agent that listens late.
- A new change to the size of extents took an agent to 714 MiB, against a bound of 256. That failed when run alone too, and the source is mended.

The closest bounds that were measured are on memory: 232 of 256 MiB for an agent's window, 888 of 960 for an export or an import, and 249 to 295 of 328 for a shared restore. The first two varied by under 1 MiB.

## What made the suite long

| Change | Gain by itself |
|---|---|
| Each simulated story began with a full garbage collection, through torch and 4,000 collected tests. Those are now frozen. | 29 cases took 54 s of CPU in place of 78 s, with 18 s of collecting tests in both. |
| Two planted bugs have scripted cases. | About 660 s of two cores, in an earlier run. |
| The simulator's tests run beside the others at the lowest priority. Five tests on real processes had left half of seven cores idle. | Not measured on a whole machine. |

The next whole run, on b81bacd2, had one failure, from [a watch that had yet to close](../replaced-tests/a-watch-that-has-yet-to-close.md).

## Why the history tests fail on a starved machine

On 6c5882cc, the test with whole domains failed once, since one launch had not joined after its 15 s. The machine's load was about 100 on 32 cores, and the conductor's probe was starved in most seconds of the run. About ten launches of that one run were joining, restoring or failing. A run's changes are written one at a time, and their calls took up to 13 s each. So the line of changes is the likely cause. One write for all waiting changes would shorten it, and has not been tried.

The tests' limits and loads are unchanged. The suite used to run them beside nine or more other tests on real processes. It now gives each about six cores, before the others begin.

### The verdict of a second reader

**No.** The two commands of `rest-real` select the same tests as the one did, and a failure of either fails the target. No checker, limit, floor or seed changes with it, so a given history gets the same verdict.

The suite is now less likely to meet a starved machine. That does not mend the slow join, whose cause is not proved.

### The cause, measured

Six stores and three soaks ran on 16 cores, which is less than half of what they need. Linux shares the cores out among sessions, and only then among a session's processes. Each agent has a session of its own, while all servers and workers had one between them. By `/proc/PID/schedstat`, a coordinator waited 4 s for each second that it ran, a node 8 s, and an agent 0.3 s. The simulator was in that session too, and took 3.5 of the 16 cores in spite of `nice`.

| Six stores on 16 cores | Minutes | Faults | Commits | Violations |
|---|--:|--:|--:|--:|
| One session | 5 | 108 | 374 | 863 |
| A session for each machine, and the simulator under `chrt --idle` | 3.5 | 226 | 939 | 80 |

The violations that were printed were errors, timeouts, one stall and too little work. The soaks starved in their turn, so they now run beside the trainers.

What is left is the line of changes. With two etcd stores on five cores, a change of a run's record took 0.9 s, of which etcd had 0.4 s. A launch makes about five, and a change waited for its turn for up to 13.5 s, against a join's 15. One write for all waiting changes was not built. Callers rely on their change being the last one when they resume, and a starved leader only costs time.

## A copy that was waited for until 2.5 s

The history checker flagged this three times, with 2.5 or 2.6 s against a `stall_limit` of 2 s and an allowance of 0.5 s. Twice it was put down to a crowded machine. The third time it failed CI.

With ten times as many copies that overrun, and one store on three cores, 5 of 351 waits were over 2.5 s. A clock around each step showed that the time went to the log. A copy that had overrun wrote its warning first, and waited up to a second for that line, so that the line precedes the outcome. The first such line also starts the log's thread. Of 71 such waits the median was 0.2 s and the longest 0.81 s.
So it was the product's fault: a log on a busy disk or a full pipe held the trainer past its limit. A copy that is overdue now lets the trainer go, and then writes its line. In the same trial, none of 383 waits was then over 2.3 s. The checker is unchanged.

## A save that queued behind another slot's copy

On c4f828c1, a test of clones hung, and eleven tests of overlapped saves took 120 s each. A slot's thread now ends with its background touch, to save threads. So the first save after a restore finished that touch on the shared copy thread, which these tests hold. In a real job the call would have waited for another slot's copy.
The rest of such a touch now gets a thread of its own too. Seven files of tests, with most of those among them, then took 23 s in all.

## A seed that did not replay

The test of replays failed once for seed 1 with no servers, and 9 of 96 further replays had one of four other digests. The first message that differed was a page of a manifest, with the same content and other compressed bytes.
ISA-L compressed one table of 24 bytes in three ways: 2,792, 85 and 123 times in 3,000 random places for its state. Rubbish in that state and the place of the input changed nothing. All three are valid, and the product compares none of them.
Seeds now use zlib, which also makes them independent of the processor. Of the first 24 seeds, 14 kept their trace, nine kept its length, and one grew by ten lines. ISA-L still runs in the scripted cases and on real processes.
