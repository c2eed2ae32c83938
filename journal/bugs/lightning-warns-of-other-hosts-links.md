# Every Lightning save warned if the hosts had different links

**How it showed.** A tester of the fixes ran the example on two hosts, of which one reached the job's folder through a link. Every save warned that `rest` differs between ranks.

**Cause.** Each host resolves the paths of its table by its own links, and all ranks saved their own table.

**Fix.** All ranks save rank 0's table.

**Test.** `test_all_ranks_save_rank_0_s_paths` in `tests/trainers/test_lightning.py`.

**Cost.** One more broadcast for each save.
