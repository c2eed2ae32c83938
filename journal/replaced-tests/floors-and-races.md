# Tests that depended on chance

[The table of failures](../checks/flaky-tests.md) says how each was found. No second reader has checked this page yet.

## The history checker's floors on rates

The floor on bytes from memory during 40 faults is the worth of one to three restores. A sound store missed it once, and a slow one could as easily meet it.
Going on until a floor is met [was once rejected](../history-checker.md), since that only ever helps a slow store. So a run now also goes on after a narrow pass.

After its planned faults, a run ends only if every rate is 0.75 standard deviations above its floor. Otherwise it adds half as many faults, and looks again. After 500 added faults it is judged as it stands.
No floor, seed or workload changed. The floors grow with the faults and count from the start, no launch aims at a rate, and every added fault is judged. No run goes on for the totals of commits and restores.

This is the chance in percent that a store passes, by a model with Poisson arrivals of uneven size (200,000 draws a cell). Each cell has the old rule, then going on until the floor is met, then the new rule.

| The store's true rate, in floors | 0.25 | 0.5 | 0.75 | 1.5 | 2 |
|---|---|---|---|---|---|
| A floor of 1 event | 10 / 17 / 10 | 20 / 40 / 26 | 30 / 63 / 48 | 54 / 98 / 95 | 66 / 99.8 / 99.6 |
| A floor of 3 events | 5 / 6 / 2 | 15 / 24 / 9 | 29 / 54 / 30 | 69 / 99.8 / 99.4 | 84 / 100 / 100 |

So the new rule is as strict or stricter where a floor is three events. **Where it is one event, a store at half to three quarters of the floor passes more often than before.** A store that never does the thing always fails.
The tests' timeout in pytest rose from 10 minutes to an hour, since it would have cut such a run short. The checker's own limits are unchanged.

A first form asked for 1.25 times every floor, the totals too. A starved store at 1.1 times then went on past 279 faults. Its totals had also been judged without the commits that launches finish after the last fault.

## Other changes to the history checker

| Change | What it no longer sees |
|---|---|
| The first launches wait until the store serves. | Joins against a store that is starting for the first time. `kill all` still gives joins against one that restarts. |
| The time of `wait_staged` leaves out how far past the limit the rank was before it could ask, because it waited for the conductor. | Nothing that it could measure before. A wait that begins after the limit must still end within 0.5 s. |
| A restore from memory may raise `RefusedError` if a rank has ended without ever making that restore. docs/api.md promises that error. | That error, in a launch with such a rank. Any kill since the launch had excused it already. |
| A snapshot may be skipped if another writer has restored one from memory that is older than the last two, and the job has not committed since. docs/limits.md states that limit. | A needless skip in that state, even after that writer has ended. |

## Other tests

- `test_a_new_leader_completes_the_retention_of_a_commit_that_it_inherits` keeps every assertion. It holds the new leader at its term to read the status, and then at its records to see that nothing is deleted. Before, it looked too early to see a wrong deletion.
- It and `test_a_commit_that_lacks_its_majority_has_deleted_nothing` find the commit's record as the one after the fragments, and not by counting.
- The planted bugs `stale-surveys-trusted` and `stranger-elected` are found by scripted cases in a second each. Random seeds took about 490 s and 170 s, drawn anew by any change. CI no longer shows that the storm finds these two.
- Property tests draw as many examples as before, but the same ones each time.
