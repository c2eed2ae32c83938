# A full disk under the SQLite catalog stopped restores and `rm`

**How it showed.** The review of 9c4015d found it. Another program filled the disk under `up`.

**Cause.** Both need a write of the catalog, which kept no room for its log.

**Fix.** A write that finds no room has the log start again from the front, and is repeated. If that is not enough, it takes room from
`catalog.sqlite-reserve`, a little at a time. The reserve is filled again once there is room. etcd has no such reserve, and `up` itself still needs a
few free blocks to start.

**Test.** `tests/integration/admin/test_up_among_others.py::test_the_catalog_is_written_and_opened_while_another_program_takes_every_free_byte`.

**Cost.** 4 MiB beside the catalog.
