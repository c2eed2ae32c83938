# Tests that took any copy for descent

| Test | Before | Now |
|---|---|---|
| `test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_is_copied_back` | The copy alone let the job in, which [lost data](../bugs/a-copy-back-costs-the-archives-work.md). | The job is refused until a rewind to the copy, and the archive then has the same steps. Its name says so. |
| The checker in `tests/simulation/travels.py` | Every listed step and every copy added to what a store had had. | Only a step that becomes the latest does, and a copy that does replaces the account with its source's. It still checks both refusals and admissions. |
| `test_an_archive_that_has_gone_is_said_and_holds_nothing_up` | `close` [raised at the first failed try](../bugs/a-short-outage-of-the-archive-fails-close.md). | `close` waits for its deadline, so the test cuts that one wait to 3 s. Its assertions are unchanged. |

No workload or seed has changed.

A second reader accepts these, from reading alone. One promise gives way to the rule of descent: copying a step back reopens the archive only if the copy becomes the store's latest, and otherwise it takes a rewind too. The cut to 3 s weakens no assertion, but that test no longer shows how long `close` waits.
