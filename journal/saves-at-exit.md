# Saves at exit, and other versions

> **Replaced in part.** Shardline now runs on [torch 2.6 and later, and on conda's Python](pinned-environments.md).

**The problem.** Python 3.12.0 to 3.12.2 refuse to start a thread once the main module has ended, though they still wait for other threads and run exit functions. A Checkpointer needs three threads,
and looking up a host's name needs one. So a process's first `dcp.async_save` was lost if it was still planning at the end, as was any Checkpointer that an exit function or a late thread opened. The exit code was 0.

| Option | Verdict |
|---|---|
| Start spare threads when a `StorageWriter` is made | Not built. It covers `async_save` alone, and must know how many threads a save will need. |
| Start them on import | Not built. Every program would have threads before it forks. |
| Refuse those three releases | Not built. Jobs that work on them would stop. |
| Let the C library start the thread when Python refuses for this reason | Chosen. It is in one function, and gives those releases the behaviour of 3.11 and 3.13. |

Tests on 3.12.1 then found two threads that are not ours. `asyncio.run` starts one to shut its pool down, so the client now uses a loop that does not. `multiprocessing` starts one to pass tensors to
`async_save`'s process, so on those releases a `StorageWriter` has it start early.

`async_save` also keeps every other error in a future that an ending program never reads. The writer now logs them.

**Torch.** The DCP backend reads DCP's frames and its cache of plans, and under 2.11 a save could commit without an entry. It refuses anything before 2.13. It only warns of a release after 2.14, since
torchtitan needs recent builds, and nothing is known against them.

**Testing it.** PyPI's torch for 3.12 brings about 3 GB of CUDA. conda-forge's CPU builds installed in 13 and 16 s on three cores. Its Python 3.12.1 did not serve, since it is built
without `os.memfd_create`, `os.O_PATH` and `os.pidfd_open`, and every save raises there. So pyenv's interpreter takes conda-forge's torch through a `.pth` file.
