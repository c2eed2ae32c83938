# `make faults` on 022a1c9a

`make faults FIRST=52000000` ran on 28 cores, and was stopped before its end. **It failed.**

- The soaks on SQLite and with warm restores passed. The one on etcd failed, since a member's memory went from 107.8 to 116.3 MB. The [likely cause](../bugs/etcd-soak-does-not-level-off.md#go-counts-pages-that-it-has-never-touched) was in its measure.
- The first history run had 1,071 faults, 3,462 commits and three violations.
  - One store on etcd made no commit and restore within 120 s after its faults. One member had panicked on a full disk and was rejoining, and under a second later another's disk was emptied. That [has been fixed](../bugs/restart-and-one-lost-disk-wedge-etcd.md).
  - Twice, a launch's second restore gave an earlier launch's commit, though a snapshot of its own was held. In the one record that was read, a rank had died, and the other three restored with no warning. The rule may be wrong for a launch's own restore, which only reads.
- Seven seeds of the simulator failed.

| Seed | Cause | Fix |
|---|---|---|
| 52004680 | An adopted snapshot with no mirror was dropped for a newer one that needed a lost host. That lost steps. | The newer one must be at hand. |
| 52000030 | A pause of the leader counted against a pin. The reader of the snapshot was not told that its pin had expired, and waited until its timeout. | The pause does not count, and the reader raises. |
| 52004620 | A dead agent's last status came late, and took a rank from its successor. The restore then seemed to have a host that was cut off. | A worker numbers its connections. |
| 52000378, 52003626 | `recover --force` made a clone's node a voter, since that node had lost the store's record. The leader then refused its own voter. | The node's other copies show where it comes from. |
| 52003271, 52003627 | The checks were wrong. | [They were replaced](../replaced-tests/after-the-long-run.md). |

## Fresh seeds since

Each run adds a fifth as many seeds with no servers.

| Tree | Seeds | Faults | Commits | Violations |
|---|---|--:|--:|---|
| bf282827 | 500 from 53000000 | 65,910 | 6,891 | 53000446, the expired pin again; 53000053 with no servers, a wrong check |
| f979ad88, with the fixes of 52000030 and 52004620 | 500 from 53001000 | 68,974 | 6,388 | None |
| 3000ccb3, with the same | 400 from 53002000 | 58,940 | 5,024 | None |
| 0165c054 | Only 160 drills with no storm from 53003000, and 60 crash loops from 53004000 | 1,261 | 1,606 | None |
