# Deletions wait for readers

A new leader now [spares the listed steps for 6 s](../bugs/retention-takes-a-reader-s-step.md). Two simulated cases began by having a short job retire a step, and relied on its bytes being gone at once. Each now waits 6 s longer at that point, and demands all that it did.

| Case | What it needs to have gone |
|---|---|
| `test_a_step_that_has_come_back_outlasts_the_next_record_of_its_line` | The step that a late `keep` must refuse. |
| `test_a_reader_that_may_not_write_gets_the_whole_step_or_an_error` | The step of a reader that is cut off from the storage. With the old wait, that reader now gets its step whole. |

**Can a history that breaks a promise pass the new checks and fail the old ones?** No. Without the wait, neither case reaches the state that it is about.
