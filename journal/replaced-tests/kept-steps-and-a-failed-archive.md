# Tests that asserted two losses

| Test | Before | Now |
|---|---|---|
| `test_a_step_that_has_been_the_latest_again_is_released_by_the_next_rewind_past_it` | A save [replaced the kept step](../bugs/a-save-replaces-a-kept-step.md). | After the same moves that save is refused, and the kept bytes stay. Its name says so. |
| `test_a_save_does_not_replace_a_step_that_an_operator_kept` | Its save after a rewind replaced the kept step. | That save is refused. |
| `why_retention_is_wrong` in the simulator | It excused the loss of a kept step that a rewind had gone past. | It has no such excuse. |
| `test_an_archive_that_has_gone_is_said_and_holds_nothing_up` | `close` [logged a warning](../bugs/close-only-warns-of-the-archive.md). | `close` raises those words on every rank, and the first store must have both steps. |

No limit, timing, workload or seed has changed.

## The verdict of a second reader

All four are stricter, and no broken promise passes them that failed before. Two documented losses give way, as they must: a rewind no longer lets a save replace a kept step, and `close` no longer only warns of its archive. A save with `overwrite=True` is still tested.

No page mentioned that `tests/unit/test_record_format.py` has a count for format 7. The counts of the released formats are unchanged.
