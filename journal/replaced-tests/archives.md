# Tests that the rules against lost checkpoints change

The question for each is whether a history that breaks a promise can pass the new check and fail the old one.

## [The highest steps](../highest-steps.md)

| Test or rule | Change | Can it? |
|---|---|---|
| Three tests in `test_retention.py`, and `test_overwrite_begins_a_run_again` | Their exact lists now have the highest steps too. Two go on until the run has passed those, and see them go. | No |
| The simulator's `why_retention_is_wrong`, and the history checker's `may_be_retired` | Each has one more condition: a step may go only behind `keep_last` higher ones. | No, they only forbid more. |
| The history "an abandoned step that goes first" | It is a violation now. A second history lets the step go once the run has passed it. | No |
| The simulator's bound on rescued commits | It does not count older rescues that are among the `keep_last` highest steps. | Only by keeping what the rule requires. In a run that only goes forward, there are none. |

## [Doubt in an archive](../archives-in-doubt.md)

| Test or rule | Change | Can it? |
|---|---|---|
| `test_ancestry.py` and `test_releases_of_lost_steps.py` | `test_doubts.py` replaces them. The tests of lines and of format 6's guesses went with that code, and `test_released_stores.py` has real older archives. Where a stale store was refused, the tests now demand a refusal while it is behind, and that every step of the archive stays afterwards. A seeded test with its own account of retired and lost steps is new. | A stale store that has overtaken the archive may now become its latest. That is the rule, and no step may go for it. |
| The simulator's travels | A job that does not descend from the archive's latest had to change nothing. Now that holds while it is behind, and otherwise it may cost no step that its store does not list. New for every job: the archive loses no step that the store has never had. A job must still get in, unless its step would replace other work, or its store is behind and somebody else has written the archive or put either back. | As above. A sound store can also be refused in those last cases, which loses nothing. |
| `test_back_from_an_archive.py`, and the test that a job overwrites its archive only once | They demanded that refusal. Now they demand the exact steps, with the archive's own work among them, and the warning or the reason. | As above |
| `test_close_names_the_kept_steps_that_the_archive_has_missed` | The step must be there. A new test has `close` raise if it cannot be. | No |
| Two tests of lost steps, and that of a copy which nobody can finish | Steps in doubt stay, so their exact lists have them, or an `rm` removes them first. | No |
| The tests of a store that is put back under its job | They allowed an error. Now the archive must have every step. | No |
| `test_giving_up_the_latest_does_not_bring_back_a_step_that_a_rewind_went_past` | It demands the refusal, and the same steps after the rewind that this asks for. | No |

## [Backups, and defaults that guessed](../backups-and-guesses.md)

| Test or rule | Change | Can it? |
|---|---|---|
| `test_sweeps_take_the_runs_in_turn_and_reach_all` | It had the sweep delete files that no node had written. Now they must stay, and go at a leader's word after a restart. A new test has the sweep take a fragment that was finished late. | No. The simulator still demands that dead saves go. |
| The expected failures of a request that a backup overtakes, and of a late disk | These are limits now. Each test shows the limit, beside the same history within the fault model, which must lose nothing. | They never passed. |
| The expected failure of a mistyped folder | It compares Shardline with DCP's own files. | It never passed. |
| The expected failure of nodes in containers, and a test that left `--domain` out | A node without the option must be refused. The second test names one domain for all nodes. | No |
