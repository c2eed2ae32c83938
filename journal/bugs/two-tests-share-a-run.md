# Two tests used one run's name on the shared store

**How it showed.** `test_a_launch_s_own_restore_discards_its_snapshots` was once refused with "This job has resumed from step 2". The review of 9c4015d found it.

**The cause.** The fixture `healthy` is one store for all tests of a process. That test and one in `test_races.py` both launched `rolled-back`, so the second failed whenever one process got both.

**The fix** gives the test a name of its own. **The test,** `tests/unit/test_shared_store.py`, looks for any name that two tests launch on the shared store. It failed for that pair, and for a second one, which shared `mistyped`.

A third pair showed later among the trainers' tests, where Megatron's and torchtitan's both used `exported`. The test now looks there too.
