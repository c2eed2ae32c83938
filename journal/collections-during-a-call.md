# Garbage collections during a call

`benchmarks/speed/interfaces.py` takes one uneven state through each interface. With 6,000 tensors, profiles of Megatron's snapshot and of the restores of PyTorch and JAX each had 0.4 to 0.6 s in one trivial function, and a different one each time. That is how a full garbage collection shows.
Those calls make a few objects for each tensor. The saves of NumPy and PyTorch avoid that by keeping their objects between calls.

| Option | What comes of it |
|---|---|
| Keep the objects in every adapter | Not built. Megatron's own functions make some of them. |
| Turn it off during a restore too | Built, and taken out again. A restore can wait for minutes, and garbage may hold the device memory that it needs. The stall limit bounds a save. |
| Turn the collector off during a save's call | Chosen. It serves every adapter, and the objects are gone before they can count as old. Other threads' cycles wait as long. |

These are Megatron's snapshots of 6,000 tensors in ms, from three alternating runs on one core of a very busy machine. Each is the median and the worst of four.

| | First run | Second | Third |
|---|---|---|---|
| With collections | 429, 831 | 558, 1,154 | 389, 679 |
| Without | 469, 1,196 | 238, 253 | 173, 238 |

Tests shared the core during some of the runs, so this is weak evidence, and it has not been repeated on a quiet machine.

What remains is flat. On that machine a restore of 6,000 tensors took 0.4 s through NumPy, about 1 s through PyTorch's tensors or Megatron, 1.7 to 2.1 s through objects or JAX, and 3.1 s through DCP, which spends a third of that passing its pickled plans. These are from before the change.
