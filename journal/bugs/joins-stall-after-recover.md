# A run could not be joined for 45 s after `recover`

**How it showed.** In the long check of histories on 9c4015d, 53 launches of one run were refused while the catalog was lost. After `recover`, new launches of that run timed out, while other runs joined at once.

**Cause.** An agent goes on reporting a launch for 30 s after its workers have left. The leader recorded each such launch, one write after another under the run's lock, and the live ones queued behind them.

**Fix.** A launch is not recorded if all of its workers that the leader has heard of had left by then.

**Test.** `test_launches_that_gave_up_while_the_catalog_was_lost_do_not_hold_up_the_next_one` in `tests/simulation/cases/test_leader_load.py`. The long check was not run again for this.

**Cost.** None.
