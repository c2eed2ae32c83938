# Staying within a host's memory

> **Replaced in part.** A rank no longer decides alone, and a state that does not fit is no longer refused: [the agent gives allowances, and uses the disk](a-footing.md).

**Problem.** The kernel grants shared memory of any size, and kills a process only when the pages are touched. So a rank looked at the free
memory before it made its arena. But all ranks of a host look at the same moment, and each sees room for itself: eight ranks with 300 MiB each
touched 2,402 MiB under a simulated limit of 1,024. The look also knew only cgroup v2, and many Slurm clusters still run v1.

**Choice: look again while touching.** A rank takes at most 8 MiB after each look, and at most 1/128 of what is free, so the steps shrink
as the host fills up. It gives up as soon as the rest of its arena no longer fits, and returns its pages at once, because a traceback
can keep the arena alive. A reserve of 64 MiB covers the ranks that have looked and not yet touched.

A look reads up to three files for each level of cgroups, and took 0.18 ms. Getting 2 GiB ready took 1.55 to 1.72 s before (3641bd7) and 1.75 to 2.19 s
after. Those are the medians of four alternating runs of `benchmarks/overlap.py` on a heavily loaded machine. The 256 looks explain 0.05 s of
the difference, and the rest was not traced. Later saves pay nothing, since their memory is ready.

An arena of less than 1/128 of the free memory is still touched by the copy itself, so that a first overlapped save need not wait for it.

**Only reasoned about.**
- A lock for the host, held from the look until the pages are touched, would be exact. But ranks would take their memory one after another,
  and one that is paused while it holds the lock would block the saves of all others.
- Reservations at the agent would make `save` wait for another process, which promise 3 forbids, and would not see other jobs on the host.

**Not tested.** The limits in the tests are simulated, and the cgroup files are fakes in both versions' layouts. No test runs under a real limit.
