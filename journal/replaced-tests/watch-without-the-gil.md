# The test that a watch never waits for another thread

The watch's system calls now run [in C, without the GIL](../a-cheap-watch.md), so another thread gets many turns during one of them, at no cost to the watch.
`test_watching_never_waits_for_another_python_thread` therefore counts only the turns between which the watch has run Python code, which are its waits for the GIL. The limit of 20 is unchanged.
Its 1,000 boxes now lie further apart, so that they are not joined into one range.
