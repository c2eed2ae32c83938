# Tests that the rules against lost checkpoints change

The question for each is whether a history that breaks a promise can pass the new check and fail the old one.

## [The highest steps](../highest-steps.md)

| Test or rule | Change | Can it? |
|---|---|---|
| Three tests in `test_retention.py`, and `test_overwrite_begins_a_run_again` | Their exact lists now have the highest steps too. Two go on until the run has passed those, and see them go. | No |
| The simulator's `why_retention_is_wrong`, and the history checker's `may_be_retired` | Each has one more condition: a step may go only behind `keep_last` higher ones. | No, they only forbid more. |
| The history "an abandoned step that goes first" | It is a violation now. A second history lets the step go once the run has passed it. | No |
| The simulator's bound on rescued commits | It does not count older rescues that are among the `keep_last` highest steps. | Only by keeping what the rule requires. In a run that only goes forward, there are none. |
