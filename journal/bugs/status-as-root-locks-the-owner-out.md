# One `status` as root locked a run's owner out

**How it showed.** An independent tester ran `status` as root on a user's run in a folder. Every later start of that user's job raised `AuthenticationError`. A read-only launch as root did the same.

**Cause.** The verb made the folder `proofs`, which a job on one host had never needed. It stayed root's, and the user could not write there.

**Fix.** Whatever root makes inside a run's folder goes to the owner of the folder that it lies in. That also covers the readers' folders, and records that root writes under a strict umask. A run that root begins stays root's.

**Cost.** One more `stat` for each file that root writes. On a mount that lets nobody give files away, nothing changes.

**Test.** `tests/unit/test_root_in_a_users_run.py`.
