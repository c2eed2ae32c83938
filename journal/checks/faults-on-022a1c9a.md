# `make faults` on 022a1c9a

`make faults FIRST=52000000` ran on 28 cores, and was stopped before its end. **It failed.** The results are those after 16 minutes.

- The soaks on SQLite and with warm restores passed. The one on etcd had reached step 912 of 1,000.
- The first history run had 1,071 faults, 3,462 commits and three violations. None has been traced.
  - One store on etcd made no commit and restore within 120 s after its faults. Three of its etcd members' processes had ended by themselves.
  - Twice, a launch's second restore gave an earlier launch's commit, though a snapshot of its own was held. In the one record that was read, a rank had died, and the other three restored with no warning. The rule may be wrong for a launch's own restore, which only reads.
- Three seeds of the simulator failed. 52000030: a restart was not over after 45 s. 52003271: a dead save was still on a node after 45 s. 52000378: `tests/simulation/doubts.py` raised `KeyError`, and the check of redundancy then failed too.
