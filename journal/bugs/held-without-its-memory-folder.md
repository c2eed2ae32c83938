# A snapshot was called held though the memory folder had not taken it

**Who found it.** A check with dense storms. An independent tester showed it on real processes.

**How it showed.** After `chmod g+w` on the folder, a job on one host went on hearing `held`. The agent's death then lost those snapshots, and the older ones had been freed.

**Cause.** `Keeper.keep` only logged the error.

**Fix.** A part's report says whether it lacks its files. With neither those nor a mirror the outcome is `staged`, so the held one stays. An agent that was given no memory folder holds snapshots as before.

**Test.** `tests/simulation/cases/test_memory_folders.py`.

**Cost.** One field in `HostSave`.
