# A rank of a torchtitan test died of a corrupt heap

**How it showed.** `test_a_job_killed_during_a_save_resumes_exactly_and_on_another_layout` once lost a rank to `malloc(): unaligned tcache chunk detected`. The review of 9c4015d found it.

**The cause** is very likely in PyTorch 2.13.0. The two threads of a gloo group both assign the name of a finished collective to one string, with no lock. A program without Shardline gave the same message in 20 of 20 runs,
and in none of 10 with one thread. With that write delayed on purpose, the test's job crashed in 21 of 21 runs, and in none of 13 with one thread. The first crash left no core, so it is attributed by its symptoms.

**The fix** gives each gloo group one thread in every test that has several ranks (`tests/support/one_gloo_thread.py`). No assertion has changed, and [the page on PyTorch](../../docs/pytorch.md) tells users.

**The test** is `tests/integration/torch/test_gloo.py`. The race cannot be made to happen every time, so it checks that the tests' groups have one thread.
