# `rm --lost` went back too far, and a job then replaced a kept step

Found by a tester of the operator's tools (`rm_lost_goes_back_too_far`).

**How it showed.** A run had steps 100, 200 and 300. An operator rewound to 100, undid that with a rewind to 300, and kept 200. When 300 was lost and given up, 100 became the latest. That ended the protection of 200, and the job's next save replaced it.

**Cause.** The rule took the last step in the run's list that no rewind had gone past. But each rewind moves its step to the end of that list.

**Fix.** It takes the one that was committed last, as retention ranks them.

**Test.** `test_nor_does_it_go_back_to_the_step_of_a_rewind_that_was_undone` in `tests/unit/test_removal_rules.py`.

**Cost.** None.
