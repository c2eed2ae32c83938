# An import beside hosts that no leader has heard

`test_an_import_waits_only_a_minute_for_hosts_that_are_gone` required that an import of step 9 commits within 70 s, when a new leader has heard no host of a job that took snapshots.

That leader sees the same whether the hosts are gone with step 2 or paused with step 50, so the test asserted [the bug](../bugs/import-ends-a-later-snapshot.md). It now requires a refusal within the same 70 s that names `--overwrite`, that nothing is committed, and that the import with `overwrite` commits within 3 s.

## The verdict of a second reader

**No.** The bound is the same, and a refusal that commits nothing loses nothing. The old outcome can end a held snapshot for a pause, which is promised to cost only time. An import that worked beside dead hosts now needs `--overwrite`, which is a cost and needs its upgrade step.
