# Fetches in pairs doubled an agent's window

**Found** by CI on a machine of 8 cores. `test_an_agent_holds_a_window_and_not_the_checkpoint` saw an agent peak at 257.6 MiB, against 256. It passed on a quiet machine.

**Cause.** A host that wants 0.3 to 3.4 GB from nodes joins its fetches in pairs. It once had five of those under way, which take the memory of the usual twelve slots and eight buffers. 3c7b4957 gave pairs all twelve slots. A worker that keeps up never fills them, so only a busy machine showed it. With a paused node, each fetch also takes a buffer to decode from.

| The agent's peak in MiB, for 1 GiB, on a busy machine | Twelve slots | Five |
|---|--:|--:|
| All nodes are well | 257, 257, 258 | 143, 144 |
| One node is paused | 419 | 243 |

**Fix.** Pairs have five slots again. The test is unchanged.

**Cost.** It was not timed. [An earlier trial](../following-the-waits.md) had a cold restore of that size from nodes at 1,423 ms with eight slots, against 1,661 and 1,768 with five. Larger restores have no pairs.

**Test.** `test_an_agent_s_memory_stays_small_when_every_fetch_must_be_decoded` does not depend on the machine's load.
