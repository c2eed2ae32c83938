# Keeping one misconfigured process from upsetting a healthy store

> **Replaced in part.** Coordinators [no longer rank each other](#coordinators-no-longer-rank-each-other), and [fixed voters](voters.md) have replaced the vote on a copy's node.

## The problem

Each of these was reproduced with real processes on 7e2e87a, one run each, on a loaded machine. The last was reproduced on 3641bd7, and was mended with the [identities](identities.md).

| The slip | What happened | Now |
|---|---|---|
| A standby without `--etcd` | It led its own empty catalog and told every new job that the catalog was lost. `recover`, as advised, gave it a catalog of its own beside the true leader's. | The job restores and commits. `recover` changes nothing. |
| A standby with the leader's `--advertise` | Both took the leader key for their own: 48 changes of leader, and 13 s for a restore and three saves of 200 MiB. | No change of leader, and 3 s. |
| Another store's coordinator on the same etcd | It took the lead when ours restarted, and kept it. A restore failed after 40 s. | It never leads. |
| A replaced machine that boots again | The name flapped between two addresses. | The node that answers keeps the name. |

## Options

The alternatives were reasoned about, and not built. They differ in what they can tell apart, so there was nothing to time.

| Option | Why not |
|---|---|
| Store a fingerprint of the token in the catalog. | The token may be changed at any time, since nothing stored depends on it. It also misses a second store with the same token. |
| Record in the notes that the store uses etcd. | It misses the wrong etcd and a second SQLite coordinator, and it forbids moving a store to another kind of catalog by `recover`. |
| Give each catalog an id. | A lost catalog has a new id too, and that one must ask for `recover`. A copied catalog has the old id. |
| Let clients ignore "lost" if another coordinator serves. | It is done as well, but does not do alone: the stranger would win during each failover, and would still take `recover`. |
| **Let the nodes' calls decide.** | Chosen. |

Every node calls every coordinator twice a second already, and now sends its list of coordinators along. That gives two rules (`coordinator/election/identity.py`).

1. A coordinator challenges a leader only after a node of its catalog's store has called it. The price is that a coordinator which the nodes do not list can no longer take over.
2. A coordinator whose catalog is blank or lost asks the others that most nodes list, and gives way to a better claim (this rule was [replaced later](#coordinators-no-longer-rank-each-other)). An empty SQLite catalog gives way to any coordinator with etcd, even
   one that is not elected yet, because the slip is likeliest at the first start, where SQLite is ready first.

A client with several addresses asks a coordinator which store it serves before it first uses it. That costs one round trip at the start and at each failover, and half a second at the start if another coordinator is silent.

## What went wrong on the way

- The stranger first believed each peer's latest answer. A true leader that restarts is a standby for a moment, so a stranger on the wrong etcd then reported a lost catalog. `test_strangers.py` caught that under load. A peer now stays
  sound for as long as it names the same catalog.
- A coordinator with another token cannot call the leader, so it writes its reason to the catalog. At first the leader deleted that on reading, and the stranger wrote it again: a write a second, for as long as nobody noticed. It now
  renews the key every 20 s.
- The simulator's replaced machine found a wait that had nothing to do with twins. Notes that were on their way when a machine lost power held up all later notes to that node for 30 s, although a new process was answering.
  The leader now gives such a call up when it sees a new process.

## In the simulator

Four aftermaths have the slips of the table, and strangers also come and go during the storm. `python -m simulation planted` finds a leader that believes a copy's node, and a stranger that is allowed to challenge.

One seed had three of six nodes emptied when a copy's node called, and the leader asked for `recover`. That is the vote's limit and no bug: the three could have been the only ones to know a real term. The check now excuses that
case. Its first version counted every node that had ever lost its notes, and so excused the planted bug too. It now goes by what each leader was last told.

In another seed three of four nodes had foreign disks, and `recover --force` offered to follow the copy and delete two real steps. The simulated operator agreed to every list, and the steps were lost. In that case it now stops the copy's node
and agrees to nothing, as the command advises. Consent is all that protects a store whose real disks are mostly away.

## Coordinators no longer rank each other

Rule 2 above took a message of its own, a table of peers' last answers, an order of precedence, and keys in the catalog for those who could not call the leader. A review found that the
nodes could carry the one fact that matters. The store's note now says where its catalog is, and nodes repeat that in every `Announce`. A coordinator whose catalog is blank or behind refuses itself
if most nodes name another. One without etcd also does if most nodes list several coordinators and do not name its catalog. Rule 1 is unchanged.

`precedence.py`, `peers.py`, `GetProfile` and the `refused/` keys are gone. src/ is 153 lines shorter. A rough version had saved 280, but it had no flag for moving a catalog, and it differed in these ways:

- It let an emptied node count for the stranger. Here such a node abstains, unless the catalog is embedded.
- It let a node that lists one coordinator object. Such a node has no other coordinator, so here it never does, and a store on SQLite whose folder has moved is recovered without the flag.
- It never forgot a node, so one that had been stopped voted for ever. Here a vote lapses 10 s before the newest call. Counting from now would let a copy of the leader's SQLite file lead whenever no node reaches it.
- It counted the votes for each request. Here they are counted when one changes, and every 2 s.

These came from reading the rough version, and not from failures.

What was given up:

- Recovering into a catalog at another location needs `recover --move-catalog`, if the nodes list several coordinators. The command ignores the flag while the store serves.
- Two lists of etcd URLs that share one are the same location.
- `status` names a refused coordinator only if it is in `--store`. Any other says so in its own log. The leader does not know of either, so its `refused` metric counts only nodes.
- Two empty etcds could divide the nodes of a store at its very first start, [which now takes a pause too](bugs/two-empty-etcds-divide-the-nodes.md).

Of 150 seeds of the simulator, one failed, with a `KeyError` in the checker of witnesses after `recover --force`. That fault of the checker had been mended separately, and the same run passes with the mended one.

### What an attack on these rules found

Each was reproduced with real processes, and has a test in `test_strangers.py`.

- **A leader that came back without `--etcd` stopped the store.** It refused everything except `IsLeading`. The real catalog still named its address, so a standby that started
  later took it for a healthy leader and never challenged it. A refused coordinator now refuses that request too. A standby on the same wrong catalog then posts challenges, which the leader removes.
- **`recover --move-catalog` reported success beside a serving leader,** if `--store` named only the refused coordinator. The command looked only at its own list. No step was lost in the one run
  under a saving job. The coordinator now also asks those that the nodes list.
- **A standby on an up-to-date copy of the etcd became a second leader.** It took over from the paused leader and committed step 2, and the resumed leader then answered three requests with step 1.
  Refusing every standby whose URLs the nodes do not name would also refuse one that knows the real etcd by another URL. Posting a challenge and seeing whether the leader removes it would
  mistake a slow etcd for a copy. Neither was built. Such a standby now writes a probe and asks the serving leader whether it sees it. One that has never heard a serving leader still takes over,
  since that is also how a store resumes on a restored snapshot. That gave a wrong answer, and [was fixed later](a-catalog-that-may-be-a-copy.md).

## The limits in detail

- A copy's catalog has the addresses of the real leader and the real nodes. But a leader uses only nodes that have called it, and it takes a relayed request only from
  a standby that shares a calling node with it. So a copy leaves the real store alone, provided that no node calls a coordinator of both. Give a copy another token all the same: with the real one, it stands by
  for as long as the real leader answers.
- A coordinator takes the lead from another only after one of the store's nodes has called it, so it must be in the nodes' `--store`.
- A coordinator with the wrong catalog learns so from the nodes that call it, which say where their catalog is. `recover --move-catalog` moves the store to such a catalog on purpose.
- A coordinator whose `--etcd` shares no URL with the last leader's may be on a copy. It does not lead until a serving leader has once shown that both use the same etcd, which takes about 2 s,
  until all coordinators answer and have its URLs, or until you run `recover --move-catalog`. So changing every URL of the etcd while a coordinator is down needs that command.
- If a new store's coordinators are on two empty etcds, one gets all the nodes, and the other is refused.
- A coordinator with the leader's address can cause a change of leader when either of the two starts.
