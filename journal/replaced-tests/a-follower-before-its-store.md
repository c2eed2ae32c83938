# Tests that let a reader, or the records themselves, make the store

[A reader now makes no store](../bugs/a-lost-mount-looked-empty.md), and nor does `RunLog`. So these make an empty store first. Their steps, limits and assertions are unchanged.

- The cases in a bucket of `tests/simulation/cases/test_followers_and_branches.py`. In one, a follower joined 70 s before any job, with a `timeout` of 60 s.
- `test_a_reader_that_has_joined_before_the_job_gets_its_held_snapshot` and `test_it_waits_for_that_job_s_rescue`. With no store, their readers could join only beside the job, and raced it.
- The cases without a job in `tests/simulation/cases/test_numbered_records.py`, and `tests/integration/hosted/test_run_log.py`.

The tests of the tier have no records, so `tests/support/keepers.py` answers the keeper's look with the record that it was last given.

The planted bug `writer-believes-its-stray` has a scripted case of its own, since a writer that first reads its predecessor seldom leaves a stray.
`loser-keeps-its-draft` also takes out the comparing of ids, which would now stop it. `dead-guest-keeps-its-pin` is hunted with its scripted case, since few seeds have that ending.
The auditor excuses a lost pin only after the longer roll call, which is stricter. It counts a record as a stray, and not as a fork, if a backup has undone its predecessor.

## The verdicts of a second reader

**The followers' cases have lost a history.** A follower that starts more than its `timeout` before a bucket's first job used to get that job's steps. It now raises, and the cases pass only because they make the store first. That is a change of workload. A reader must make no store, but nothing requires a follower to stop waiting. It costs an error and no data, and it is open.

The other changes let no broken promise pass. A record is an orphan only if the story itself has put its predecessor back. `KeeperWithoutRecords` cannot show a stale sweeper, which the planted `sweep-from-memory` covers. `writer-believes-its-stray` has also got another edit, for the same fault.

A second reader accepts the two cases of `test_readers_apart.py`, from reading alone. Their assertions are unchanged, but they no longer cover a reader that starts before its store exists.
