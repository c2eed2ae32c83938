# The test that a watch never waits for another thread

`test_watching_never_waits_for_another_python_thread` counted another thread's turns during a watch of 1,000 ranges, and allowed 20. That count grew with the machine's load.
The system calls now run [in C, without the GIL](../a-cheap-watch.md), so another thread also gets many turns during one of them, at no cost to the watch.
`test_watching_runs_no_python_for_each_range` asks for the same property with no clock: a watch of 1,000 ranges runs no more lines of Python than one of 10, so its waits for the GIL cannot grow with the ranges.

## The second reader's verdict

Accepted, with one assertion restored. The new test required only that *some* range was watched, where the old one required all, and this page did not say so. A watch that gave up on most ranges would have passed.
It requires all again, and passed 300 of 300 times on a machine with a load above 100.

The new test is still narrower in one way. It would not notice C code that took the GIL back for each range, as a callback would make it do.
