# A copy back alone does not reopen the archive, and must not

A tester's script has a store at step 30, and an archive in which a job has since committed step 20. It copies 20 back, and expects the store's job to be let in. The job is refused.

The script follows the first release's manual, which named only the copy. A job that was let in then would resume from 30, and [retention would take the archive's own work](../bugs/a-copy-back-costs-the-archives-work.md). So the manual and the refusal now name a rewind after the copy, or a copy to a new store.

`tests/integration/hosted/test_back_from_an_archive.py` tells the same story on real agents. Both remedies work, and no source had to change.
