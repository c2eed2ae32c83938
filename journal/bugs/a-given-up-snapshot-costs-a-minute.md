# A snapshot that was given up cost a minute under the next leader

The simulator found it, in seed 99000097 of 568b23e6.

**How it showed.** A job lost one host while a snapshot was only staged. A restart gave that snapshot up after 10 s, and got the held one before it. The leader then changed, and the next restore waited a minute for the same job.

**Cause.** The leader recorded that a failed job had nothing left to commit only if it had lost nothing either. It recorded a loss with the launch's end, a minute after the last host had left. [The survivors](survivors-left-too-soon.md) had used up their 30 s, and left as soon as their parts were freed, so the next leader heard from nobody.

**Fix.** The leader marks such a launch as drained too, and names the lost snapshot in the same write, so that later leaders still warn of it. If it has not heard two of the hosts, it does so only once a restart has gone on without them.

**Test.** `test_a_snapshot_that_a_restart_has_given_up_costs_no_minute_under_the_next_leader` in `tests/simulation/cases/test_surviving_hosts.py`. On real processes the second restore took 63 s before, and takes 10 s now.

**Cost.** One more write for a job that dies with a snapshot that cannot commit.
