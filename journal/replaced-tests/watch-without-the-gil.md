# The test that a watch never waits for another thread

`test_watching_never_waits_for_another_python_thread` counted another thread's turns during a watch of 1,000 ranges, and allowed 20. That count grew with the machine's load.
The system calls now run [in C, without the GIL](../a-cheap-watch.md), so another thread also gets many turns during one of them, at no cost to the watch.
`test_watching_runs_no_python_for_each_range` asks for the same property with no clock: a watch of 1,000 ranges runs no more lines of Python than one of 10, so its waits for the GIL cannot grow with the ranges.
