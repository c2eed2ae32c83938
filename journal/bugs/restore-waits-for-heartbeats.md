# A restore beside a live save waited for heartbeats

Found by the author of [the fix that caused it](restart-skips-a-staged-save.md).

**How it showed.** In the simulator, a read-only restore beside a live job's save took 1.7 s where 9c4015d took 0.1 s. Any other took 2.0 s and not 0.6 s, if the save lacked a rank.

**Causes.** The restore must know that the job's workers are alive, and learnt that only from their heartbeats. And it began its wait anew just after the hosts had answered its summons, so it needed their next calls too.

**Fix.** An agent that is summoned asks its workers at once (`RollCall`), and gives them 50 ms before it calls again. The wait begins anew only if the hosts took over half a second, and then summons them again.
A worker that answers late is still heard by its heartbeat, and one that hangs is still waited for.

**Test.** `test_a_restore_beside_a_live_save_waits_for_no_heartbeat` in `tests/simulation/cases/test_short_waits.py`.

**Cost.** Such a restore still takes a round trip and up to 0.2 s more than on 9c4015d, which did not wait for a job that hangs. Each restore beside a live job wakes one thread in each of its workers. Protocol: `RollCall` is new.
