# Arenas stayed outside a memory folder that had been made anew

**Who found it.** An independent tester.

**How it showed.** The folder was deleted under a live job. A dozen later snapshots were held, and none outlived the agent.

**Cause.** A worker kept any arena that was a file, even one with no name left, to which no part can link.

**Fix.** It replaces such an arena as soon as an agent offers a file. Until then [the outcome is `staged`](held-without-its-memory-folder.md).

**Test.** `tests/simulation/cases/test_memory_folders.py`.

**Cost.** An `fstat` in each call, if there is a memory folder.
