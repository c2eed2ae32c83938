# DCP's cached plans split the ranks between two launches

**How it showed.** A tester of the clients saved with plan caching, saved once to another run, and then added a key. Every later save waited for its timeout and failed.

**Cause.** A rank whose plan is unchanged keeps the launch in its cached plan. The others were given the last launch that the process had dealt, which any other save overwrote.

**Fix.** Each rank remembers the launch that went into each planner's cache. When only some plans change, the coordinator names no launch, and those ranks use the one that they remember.

**Test.** `test_cached_plans_keep_the_ranks_in_one_launch_after_a_save_to_another_run` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** None.
