# `import` refused the folder of a job of 2,048 ranks

**How it showed.** The review of 9c4015d gave the importer 3.5 million chunks. The leader refused the layout as too large.

**Cause.** Each chunk was a box of the import's one host, and a host may have about three million.

**Fix.** Chunks that continue each other along the first axis become one box. FSDP's rows so give one box for each tensor, or for each of its tensor-parallel columns.

**Test.** `test_the_layout_of_an_import_does_not_grow_with_the_ranks_that_wrote_rows` in `tests/integration/admin/test_backups.py`.

**Cost.** When a segment is written again, the import reads from the start of a larger box. The limit of three million now applies to the joined boxes.
