# The bound on an agent's memory in a shared restore

`test_an_agent_holds_its_share_and_a_window_whatever_it_delivers` failed once in CI, with 328.3 MiB against a bound of 328. The same restore takes 255 to 293 MiB on 2221d449 and 247 to 287 now, on two cores.

**The test was wrong, since its bound was below the sum of what an agent may hold.** Sampling `smaps` during the restore showed these parts.

| Part | Usually, MiB | At most, MiB |
|---|--:|--:|
| The agent before the restore | 67 | 67 |
| The window, with 12 slots of 8 MiB | 96 | 96 |
| Buffers for fragments, one for each read from the nodes | 24 to 38 | 64 |
| Its share, while slower hosts still need it | 40 to 72 | 128 |

That is 355 MiB if one host runs well ahead of the others.

**Now** no agent may grow by more than the last three rows and 16 MiB of heap. The old bound stays, for the mean of the four agents, since they cannot all be ahead. An agent that kept what it delivers would have 384 MiB more.

## The verdict of a second reader

No history that breaks a promise passes this check and fails the old one. It is looser for a single agent, which may now reach about 371 MiB in place of 328. But that is its share, buffers of a fixed size and 16 MiB, and the documents promise no less. An agent that kept a second share for the whole restore on top of those would fail, and the bytes are compared as before.
