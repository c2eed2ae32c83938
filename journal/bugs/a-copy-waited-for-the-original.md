# A job on a copied store waited for the original job's agents

Found by an independent tester.

**How it showed.** A restore of the copy's committed step took 305 s.

**Cause.** The copy's records name the original's hosts, which answered that they had work.

**Fix.** The question names its leader and term. The agent looks at its own records in the background, and denies its work to a leader that they do not have. A copy has the store's id, so that cannot tell them apart. Nor can the address alone: one folder may have two paths, and one URL two servers.

**Test.** `test_a_job_resumes_from_a_store_that_is_elsewhere_now` in `tests/simulation/cases/test_backups.py`.

**Cost.** That restore takes 15 s. A host that is asked makes one look for each question.
