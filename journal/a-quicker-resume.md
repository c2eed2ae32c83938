# A resume, from the constructor to the last byte

With its joining counted, a cold resume of 4 GB from a folder was slower than DCP's load: 2,120 ms against 1,579. The tables had left the joining out.
Figures marked *quiet* are from an idle VM with 32 cores, with 16 writers and 12 readers on two agents. The others are from four cores of a busy machine, so only their ratios count.

## The join

| Change, by itself | Before | After |
|---|--:|--:|
| A host reports each joining worker at once; live agents, quiet | 290 | 46 to 130 |
| An agent starts without the command line, `catalog`'s databases, the nodes' tier or collections | 520 | 310 to 390 |
| A host stops waiting once another leads; for a host beyond the first 64 ranks, by arithmetic | 600 | the leader's start, and one look |

**The timer.** An agent gathered its workers for 250 ms unless it had the whole job. A host has only one status on its way, so those who come meanwhile share the next, and a busy leader gets fewer. A launch with combiners still gathers them, since eight statuses from each of 2,048 hosts would cost its leader. It stops as soon as `LOCAL_WORLD_SIZE` have come. Under a launcher that does not set that, a launch of more than 256 ranks still waits.

The quicker join broke two simulated cases, and the fault was older. Two launches now overlapped on a host, and left more idle connections. After a cut, each of those cost one more call its whole timeout. A client now drops them at the first failure of any kind, and not only at a reset.

**The agent's start.** The first guess was that the time lay in our own modules. Part of it was no cost of the product: the test machine set `PYTHONDONTWRITEBYTECODE` and had an editable install, so each agent compiled our source. All figures here have compiled files, as `pip install` leaves them.
Of the remaining 490 ms, `typer` took 40 to import, and 120 more as it parsed the options, when it loaded `pydantic`. That did not show in a profile of the imports alone. An agent that a worker starts now reads its variables with `msgspec`, and goes to the command line only for a spelling that this refuses.
What is left is flat: 62 ms for `asyncio` and the standard library, 74 for NumPy, 65 for `rpc` with `cryptography`, 50 for the agent and 38 for the coordinator. Forking the agent from the worker would save it all, but would keep the trainer's memory alive.

**The head start.** In a folder or a bucket, hosts wait in turn before they take the lead. They sat that out even after the first had taken it. They now look at the records meanwhile, less often the larger the job, which comes to about 300 looks at most.

**A tiny job** spent 800 ms importing DTensor and DCP, as DCP's own does, and then waited for its agent. A program that has not imported DTensor has none in its state, so `torch/kinds.py` takes the classes from `sys.modules`. The ratio to DCP's went from 1.9 to 0.93 with both changes. A program that imports DTensor anyway, as building an optimizer does, gains only the agent's start.

## The bytes

Workers now borrow a segment's descriptor, as they borrow an arena. They read what only they want with direct I/O, and check each block as they copy it. Two neighbours may both read the block at their border. If that would add more than an eighth, the agent reads the fetch once, as before. With three readers it added 1.1%.
A worker that meets anything amiss declines, so all fallbacks and errors are still the agent's. A mount can hang, so the worker reads on other threads and declines after 5 s. A thread that comes back later can no longer write to the state.

| Quiet, two runs each, ms | FSDP, cold | FSDP, from memory | HSDP, from memory | HSDP, cold |
|---|--:|--:|--:|--:|
| Four threads in a worker | 1,330 to 1,375 | 569 to 594 | 1,314 to 1,336 | 1,960 to 2,096 |
| One thread | | 573 to 592 | 1,382 to 1,396 | 2,005 to 2,067 |
| Two threads | 1,289 to 1,472 | 528 to 630 | | |
| Eight threads | 1,348 to 1,386 | 519 to 557 | | |
| No loans of segments | 1,418 to 1,477 | | | |
| Arenas are lent to all four replicas | | | 1,224 to 1,292 | |
| A plain read | 794 to 850 | | | |

These still had 100 ms for the arena after the last byte.

**Both guesses gained less than hoped.** Loans of segments gain 7%, where a prototype with no planning had promised 27%. Threads gain 5% under HSDP, and nothing that shows under FSDP; they are also what keeps a disk's queue filled. The disk gave the same rate for requests from 256 KiB to 32 MiB, so the loss is not in their size. A message already holds up to 32 MiB, so larger ones were not tried.
Lending an arena to all replicas gains 5%, but makes each of them check every block, and a device would need a copy of its own in place of the shared window. So the limit of two borrowers stays.

From memory, a host gets what the other has written over one link, since only a host that has uploaded a part keeps it warm. Keeping the mirrors too would help a job of two hosts, as in this benchmark, and hardly any other.
Under HSDP the workers write 24 GB. At the 40 GB/s that a stall copies, that is 600 ms before any byte has crossed a link, so twice DCP's speed leaves this machine almost no room.

## Many tensors

| One rank, 3,000 tensors, CPU in ms | Before | After |
|---|--:|--:|
| NumPy | 140 | 75 |
| DTensors | 340 | 200 |

A box is checked once for each kind and not for each name. Shared memory is ruled out in columns, so that only suspects get a `Span`. A flat state is walked once, a tensor skips the tests for branches, and no walk sets off a collection, which took 200 ms whenever it came. Objects still load with the collector on, since a loader may skip batches for minutes. An agent matches its ranks' equal lists of tensors once, which was a fifth of its planning.

With 1 GiB in 900 tensors on nodes, in two alternating runs with all changes since 8150225a, a module with its optimizer went from 588 and 715 ms to 453 and 466. NumPy's went from 400 and 420 to 269 and 278, so the gap is still 1.7 times.

**The save's `Locator` was not used.** Its columns are cheap because they are kept from the last call, and a restore is a process's first. Working them out costs what the template's own Shards do.
What remains with 16 ranks is flat too: 270 ms in the worker and for two small reads, 140 for the agent's plan, 35 for the bytes and 55 for the first save's plan, against a stall of 42.

## The hang

Two runs of an earlier script had hung. It forked its ranks from a process with threads. `benchmarks.ratios` forks them from a server that has none, and dumps the stacks of all its processes if no lap begins for 300 s. No run of it has hung, so the cause is not known.

## A test that followed

`test_a_save_in_the_middle_of_a_restore_is_refused` begins its save from a patch of `Pinned.fill`. A plain restore now calls `fill_flat` directly, so no save began and the test failed. It patches that method now, and asserts the same.
