# The simulator

The history checker makes about a thousand faults in five minutes, cannot repeat a run, and asks only that the store heals once the
faults are over. So it had passed a store that two small lasting faults could stop for good. [The simulator](../docs/simulator.md) makes
half a million faults in a run, replays each, and asks for progress while some faults remain.

All times here were taken on a 32-core machine that was busy with other work, at load averages of 20 to 190.

## Choices

Only the first way of each pair was built, so these are reasons and not measurements.

- **The real servers, not a model.** A model would have had none of the bugs below, which are all in the code around the protocol.
- **Real threads that take turns, not disk and etcd calls run inline.** Inline calls are cheaper, but nothing could happen in the middle of one. A kill
  between `mkdir` and `fsync` is one of the bugs below.
- **etcd is faked behind its HTTP connection, not behind `Catalog`.** The client's own timeouts and retries then run, and they were the cause of the
  outage with a slow etcd.
- **A short storm and then one lasting fault, not one long storm.** In a storm it is hard to say when the store ought to work. After it, each
  aftermath has a plain answer and a bound.
- **The auditor looks at the disks.** A missing `fsync` shows to a client only after two power cuts at the right moments. At the commit it shows in the first seed.
- **Regression tests are scripts, not seeds.** Any change to a message or a wait gives each seed another story. The outage with two dead servers
  was first shown by seeds 45, 16, 103 and 38 on four commits of one hour.

A profile of four seeds was flat: no function had more than 4% of the time. So nothing was tuned. A seed takes about 1.5 s of one core.
150 seeds, run in opposite orders and with different string hashes, gave the same digests of all messages and their times (8e9908c).

## The outages, before their fixes

On 9d4550f, `PYTHONPATH=tests python -m simulation run 1500` gave 91,939 faults, 15,992 commits and 428 violations.

| Outage | Seeds needed | Seeds that showed it |
|---|--:|--:|
| A standby with the leader's address | 3 | 37 |
| A hung disk, and then a second bad node | 4 | 26 |
| Another store's coordinator on the same etcd | 9 | 9 |
| Repair keeps choosing a node that cannot write | 12 | 5 |
| A leader that reaches only one node | 13 | 91 |
| Two long-dead nodes and a change of leader | 17 | 31 |
| etcd's writes take 1.1 s | 18 | 56 |
| A leader that the hosts cannot reach | 35 | 61 |
| Every disk full, and a restart of the coordinator | 52 | 77 |
| A standby without `--etcd` | 366 | 4 |
| Two machines lost in a save, and no outcome in 30 s | 374 | 17 |

These outages were known, and their aftermaths were written to provoke them. So the table shows that the checks can see them, and not that random
faults would have led there. The replaced machine that boots again had been mended by then. Our own etcd members are not simulated.

## Planted bugs

`PYTHONPATH=tests python -m simulation planted` plants each bug in a copy of the source, and counts the seeds until a violation of the expected kind.
The two columns show how much luck there is in one such count.

| Bug | Seeds needed, just before 9d4550f | Just before 1282e6e | Shown as |
|---|--:|--:|---|
| No fencing | 11 | 1 | fence |
| No pin | 3 | 6 | pin |
| No `fsync` | 1 | 1 | unsafe commit |
| No redundancy check before the commit | 39 | 1 | unsafe commit |
| Nodes told before the catalog | 1 | 1 | false catalog loss |
| The blend after a rollback | 59 | 232 (on 1282e6e) | final outcome, one step |

The blend is the hardest, since the leader also fails a save that lacks a rank a second after the launch has restored.
Seven more of the history checker's bugs were tried once, near 4d69cbc, and each was found within 15 seeds: `no-checksum`, `overwritten-memory`,
`fence-at-joining`, `no-fresh-start-guard`, `found-steps-not-kept`, `rewind-not-durable` and `no-domains`.

## Bugs that nobody had known of

Each has a script in `test_cases.py` that fails without its fix.

| Found as | Cause | Fix |
|---|---|---|
| unsafe commit | A node was killed between making its folder and syncing the parent. After its restart, a power cut could take the whole folder. | It syncs the parent as it starts. |
| unsafe commit | A folder's sync failed, and so did its removal. The next write took the folder for durable. | The node remembers which folders are unsynced. |
| calls in flight | Two agents in turn each knew some of a host's ranks, and the leader planned for two hosts. When all ranks were back, the save waited out its deadline. | The leader plans again. |
| calls in flight | A new agent that lacked a rank kept saying that it worked on the save, so a restart waited ten minutes for it. | Only the agent with the planned layout counts. |
| commit | With a stripe of two fragments, no rule called a silent node slow. A host that could not reach a server lost 30 s on each of its disks. | One prompt node is enough where the segment can go elsewhere. |
| unexpected exception | With no node left, a save failed with a `ValueError` in place of its reason. | A default. |
| unexpected exception | A leader that lost its mandate as it began logged a traceback. | It steps down quietly. |
| calls in flight | A host had reported its upload, and died before it gave a new leader its layout. A restart waited for that save until its deadline. | Only a report for the present plan counts. |
| serving | While most nodes were emptied, the leader sent its notes to a copy's node. They replaced the copy's own, and the node became a member. | A node with an unknown term gets no notes. |

It also showed that notes which were on their way to a machine that lost power held up all later ones for 30 s ([mended](strangers.md)), and that two
saves which each lacked the other's rank both waited out their deadlines (mended in cf877d1).

**Found, and left as limits.**
- If the leader changes after some ranks have finished and exited, a rank that has not yet heard of its admission fails at its `timeout`. The record has only
  a sum of the workers' nonces. A list would cost 16 kB for each launch of 2,048, to help only jobs whose ranks never meet.
- If most nodes come back with disks from before the leader's term, an intact catalog is taken for a copy's, and the store asks for `recover`.
  Nothing tells the two cases apart. The storm stopped short of this at first. It [no longer does](replaced-tests.md), and excuses only that request.

**`recover --force` followed one node of a copy** (seed 1589 on 31af978, the only wrong answer in its first thousands). The real nodes were down, and `--force` counted only the votes of those that
answered. The plan did list the deletion, and the simulated operator agreed. A history that has parted from the catalog's now needs most of the catalog's witnesses behind it.

**Two prompt nodes were no measure of two that crawled** when the fifth had failed, since the writer waited for half of the stripe's width. It now waits for half of those that can still answer.

**A leader that reached one node kept the lead** for ten minutes (seed 5169 on 31af978). Its standby had given way shortly before, and with only two witnesses listed, one node counted as enough to begin.
Reaching at most half as many nodes now ends the hold-off too.

**Two workers were admitted as one rank** (seed 8827 on 31af978). A job reused a running launch's name on the same host, and a new leader heard of both workers in one message, the newcomer first. The owner then
displaced it, the roster matched the catalog's, and both were told that they belonged. The leader now takes in the admitted members of a message first.

**A server that keeps going down.** A store of four servers with two disks each writes 6+2, which needs every node. With one server whose round trips take about the 3 s
after which the leader calls a node down, a save took 26 s and then failed its redundancy check, and no commit came within 45 s. One seed in 1,000
showed this (`slow node`). The leader now offers writers no node that took over a second for two of its last four surveys, unless most nodes are as slow. The first try
asked that the node had also been down lately, and a restore and four saves still took 11 to 71 s in 30 seeds, against 46 to 90 s before and 8 to 18 s now. Letting the check count a node's earlier answer
would be simpler, but would weaken it.

## Where the checks were wrong

- One expected an outcome within 45 s for a save that a rank had left out. The promise is the save's own deadline.
- The auditor counted no margin above a segment's parity, though spare copies can give one, and so called `ls` a liar. It also asked too little of
  stripes with two fragments in a domain. It now works out the best margin that the healthy nodes allow.
- Removing an empty folder counted as a wrong deletion, as did a node's sweep of what another store's own notes called dead.
- A launch that reused an old name heard that the old one was fenced, which counted as a fence without cause.
- A `drain` that the operator had interrupted took effect after the check had undone all drains.
- With a lost catalog and a copy's node about, the operator agreed to the deletions that `recover` listed. Now the operator stops that node first.
- The fake disk let a write replace a folder, and refused to sync a file. The contract test, which gives both disks the same random calls, found that.

## The full run

`make simulate` on 391983f, on 32 idle cores: 10,000 seeds, 600,742 faults, 114,010 commits and no violation, in 9 minutes 25 seconds. 385b8d6 then narrowed
one excuse in the checks. Only seed 7294 uses it, and that seed still passes.
