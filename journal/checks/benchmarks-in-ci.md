# A tiny run of each benchmark

Benchmarks call the product's insides, and broke unnoticed when those changed. `headroom`, `degraded` and a part of `hardware` had each crashed so.
`real_size` waited in vain for its store to fill, since its made-up manifests lacked the seals of format 3. That was first blamed on a busy machine, and only the tiny run showed the cause.

`tests/integration/admin/test_benchmarks.py` now runs each program once, and fails if a new one is on none of its lists. Where there is a goal, it runs the command from `goals.py` with small sizes after it, and the goal's own reader must find a figure.
No figure is judged. A program that exits with 1 after a miss may do so, but must have printed its last line.
`failures` and `lost_time` have tests of their own, and `tests/trainers/test_benchmarks.py` runs the two that need the trainers' packages.

`rivals/trainer_jax.py` and `scale/node_restart.py` measured no goal and backed no figure of the manual, so they are deleted. 6a8171e8 has both.

All 26 runs passed ten times of ten, five at a time on two cores. A round took 190 to 280 s there, and about 330 s of CPU.

## What CI does not run

| | Why |
|---|---|
| `peers` with SeaweedFS or S3, and the two plots | CI installs neither SeaweedFS, `s3torchconnector` nor matplotlib. |
| `device_restore` on an accelerator, and `data_path` with BBR | A machine may have neither. They run on the CPU, and with CUBIC. |
| `failures.soak` | It judges whether memory levels off, and whether nine snapshots in ten are held. That takes hundreds of saves and spare cores, so `make faults` runs it. |
| The second half of `real_size` | It must ask the leader before a repair ends, which is a race in a tiny store. |
| `hardware node` | Its clients do not try again after 3 s of silence, and so failed on busy cores. |
| The other parts of `hardware` but `commit`, `peers` in a folder, `dense_restore --ailment`, and further modes | They could run, but each program gets one run, to keep CI short. |

The goals of `full_count`, `failures` and `lost_time` name rows that only a run at the full size has, so their readers are not tried on a tiny one.
