# Fetching each replicated byte once

## The problem

In a dense restore every host wants all the weights of its stage. For 5 TB on 384 hosts, the planners put 213 GB through a host's link, and 238 GB through the busiest, where a host's share of the unique bytes is 13 GB.
No schedule can mend that. The accelerators have a much faster network, which is idle during a restore.

## Choices

Only the chosen options were built, so the reasons against the others are arithmetic.

| Question | Options | Chosen, and why |
|---|---|---|
| Who has the same box | A DTensor's mesh; every rank's list to all; an all-to-all by hash; one list for each kind of rank | The last. DDP's and Megatron's tensors have no mesh. All lists would be 380 MB for 16,384 ranks of 2,900 tensors, and an all-to-all makes NCCL connect every pair. One sum first removes the tensors that nobody wants twice, after which replicas have equal lists. |
| What a rank fetches | Some rows of every tensor; one stretch of all boxes laid end to end | A stretch. A trial with rows gave the busiest host 23.5 GB, and stretches give it 15.7 GB. |
| How bytes travel | An all-gather in a new group for each set of ranks; a ring of sends in the trainer's group | A ring. It moves as many bytes, takes uneven shares, and makes no communicator. |
| How ranks agree | An all-reduce of a flag; votes in the group's key-value store | Votes. An object's `state_dict` may use collectives, so a failed rank cannot know which one to join. A rank without the option can also leave word there. The price is that gloo's quick notice of a dead rank is lost, so the others wait for a timeout. |
| The check | The agents' CRC-64; sums of the rows and columns of 64-bit words | Sums, since a device can make them, and the code that runs in the tests is then the code that runs there. |
| When it casts | Before or after the exchange | Before. A rank then converts only its share, and the ring knows only bytes. |

A rank reads its share through the usual call, which returns only once the step is certain. So no byte of a lost snapshot is passed on. The exchange therefore follows a rescue's commit and does not overlap it, unless the step is "held".
One rank can hear of a loss while another already waits in the first vote. They compare their pins after that vote, and the earlier one falls back too.

## What it gains

[The figures](measurements-at-7ec750e9.md#broadcast) are of the whole change. The intake was counted before hosts came to name their common demands, and was not counted again.

| At 800 Mbit/s, with a second link of 6,400 | The links allow | Measured | Without `broadcast` |
|---|---|---|---|
| The whole state | 3.9 s to fetch and 0.8 s to exchange | 7.1 to 7.5 s | 12.0 to 12.1 s |
| Only the weights | 0.6 s and 0.8 s | 2.7 to 2.8 s | 7.7 to 7.8 s |

So it reaches a half to two thirds of what the links allow. The rest was not profiled. The same restore takes 4.4 s with no caps and no broadcast, so the machine is a limit too.
On one network it costs up to a tenth, since the same bytes cross the same links, and the exchange begins only when the slowest rank has fetched. That is why it is off.

## What failed

- **Unpacking under `inference_mode`,** to allow writes to any tensor. Views of a subclass cannot be made there, and inference tensors did not need it.
- **A rewind, to make a test lose its snapshot.** The readers did not fall back. The test now pauses the holder's agent.
- **A queue of 5 ms at 100 Mbit/s.** It held one packet, and the benchmark did not end in four minutes. With room for four it does.

Nothing has run on NCCL, or on more than eleven ranks.
