# `import` waited for ever behind a stuck commit

Suspected by a tester of the operator's tools, from reading, and shown in the simulator.

**How it showed.** The disks stopped taking writes between an import's commit and its copies to the witnesses. The command neither ended nor said anything.

**Cause.** The leader still answered, and the waits for leave to upload and for the outcome had no bound.

**Fix.** Each ends after ten minutes, or `--timeout` if that is longer, with `UnavailableError`. After the upload it says that the step may yet be committed. The bound is long because giving up can waste hours of upload.
The wait to be admitted, which a tester then suspected (`import_waits_for_ever_to_join`), has the same bound. In the simulator a stuck commit does not hold that up, so `test_an_import_that_is_never_admitted_ends` withholds the answer itself.

**Test.** `test_an_import_whose_commit_is_stuck_ends_and_says_that_it_may_yet_commit` in `tests/simulation/cases/test_operating_in_trouble.py`.

**Cost.** None.
