# A search of the process gave another thread a SystemError

**How it showed.** A tester of the fixes called `gc.freeze()`, which Shardline then wrapped, while another thread built a tuple from a generator. That thread died of `SystemError`. The search for an overlapped save's modules had the same flaw on cc5024c.

**Cause.** The search held the list of all objects while it ran Python code. Python cannot grow a tuple to which somebody else has a reference.

**Fix.** [The wrapping is undone](frozen-objects-are-not-found.md). The search goes over the objects twice, each time wholly in C, so that no other thread runs while it holds them.

**Test.** `test_a_search_of_the_process_does_not_hold_a_tuple_that_another_thread_is_building` in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** The objects are listed twice, and other threads wait for each pass.
