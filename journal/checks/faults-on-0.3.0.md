# The fault checks while 0.3.0 was made

All ran on one machine of 32 cores. Any change of the source draws each seed anew.

| Commit | Check | Result |
|---|---|---|
| 97d920be | `make test-large`, on the source of bbedc1e4 with three small fixes | All 95 passed, in 20 minutes. |
| ce7301b2 | `make test-large` | **Three failed.** Seed 281 showed that retention could retire the newer of two sound steps, which is fixed. Seed 91 and the history with etcd met [checks that the new rules had outdated](../replaced-tests/checks-of-a-recorded-history.md). |
| a08aa255 | `make test-large` | **One failed:** the history with etcd, by the same outdated check. The mended checker finds no violation in either record. |
| 4b920a4c | Fresh seeds from 653466020. The sweep was stopped after 560 s, when it had passed its 1,056th seed, and before those with no servers. | **Two failed,** each with a launch that still waited after 45 s. Both causes are older. [One is fixed](../bugs/a-refused-start-takes-the-place-of-an-old-launch.md), and [one is open](../bugs/a-census-forgets-a-host-that-has-answered.md). |
| 36bfd9af | The history checker's part of `make test-large` | All 17 passed. |
| 5f7ddd90 | `make test-large` | All 95 passed, in 17 minutes. |
| 74c40986 | `make test-large` | All 95 passed, in 17 minutes. |

`make faults` was not run.
