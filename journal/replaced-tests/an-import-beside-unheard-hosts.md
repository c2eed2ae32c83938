# An import beside hosts that no leader has heard

`test_an_import_waits_only_a_minute_for_hosts_that_are_gone` required that an import of step 9 commits within 70 s, when a new leader has heard no host of a job that took snapshots.

That leader sees the same whether the hosts are gone with step 2 or paused with step 50, so the test asserted [the bug](../bugs/import-ends-a-later-snapshot.md). It now requires a refusal within the same 70 s that names `--overwrite`, that nothing is committed, and that the import with `overwrite` commits within 3 s.
