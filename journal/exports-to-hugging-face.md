# Exports to Hugging Face

`from_pretrained` fills a missing weight at random, so an export under wrong names opens and computes nonsense. Exports also ran at about 0.5 GB/s.

## The names

| Question | Choice | Not chosen |
|---|---|---|
| Which weights the model has | Those in the files of its own folder, or of the run's import. Any difference is refused. | Building the model with Transformers, which takes seconds to load and would be needed wherever one exports. It would know the renamed weights of Mixtral and BERT, which now need a folder with only a config. |
| Which weights are tied | Those with equal bytes, of which the folder or the config wants only one. | The config alone, which would drop a head that the job has untied. |
| torchtitan's names | A table, which a test compares with torchtitan's adapter. | Calling that adapter, which needs whole tensors and the job's own config. |

distilgpt2 and SmolLM2-135M-Instruct went through an import, a step and an export with identical logits. The files of distilgpt2 and t5-small have tensors that Transformers no longer saves, so a short list of those may be missing.

## The speed

One thread reads a batch through the agent, others convert the one before, and one writes past the page cache. These are seconds for 3 GB from a folder to the same disk, on two cores of a busy machine, in turn:

| | Seconds | Of which reading |
|---|---|---|
| `dd` with direct I/O, which reads and writes in turn | 4.9, 4.5, 4.6 | |
| Before: batches of 128 MiB in turn, through the page cache | 11.4, 10.4, 9.6 | 3.1 to 3.3 |
| Overlapped and direct, in batches of 64 MiB | 5.2, 5.0, 5.2 | 4.4 to 4.6 |
| The same in batches of 256 MiB | 3.6, 3.4, 3.0 | 2.3 to 2.8 |

The page cache cost 6 to 7 s of system time. Each batch costs about 60 ms beyond its bytes, probably for the agent's fresh window. Rounding to bfloat16 in C cut the converters' time from 2.5 s to 0.9 s.

**An idle virtual machine with 32 cores did not confirm the gain.** There `python -m benchmarks.speed.transfer --megabytes 6000` gave:

| | Seconds |
|---|---|
| `dd` reads; writes; copies (nine runs) | 2.1 to 3.4; 2.5 to 17.3; 4.1 to 13.3 |
| Export before | 22.7, 9.6, 7.2 |
| Batches of 64 MiB; to bfloat16 | 16.8, 14.6, 14.0; 9.9, 7.8, 7.3 |
| Batches of 256 MiB; to bfloat16 | 15.4, 12.1, 10.1; 7.6, 4.6, 9.2 |
| `import`; `verify` (nine runs) | 4.6 to 7.1; 2.3 to 3.3 |

The export reached 86%, 40% and 65% of the rate of the same run's `dd` copy, against a target of 70%, and its median is worse than before. That disk's writes varied sevenfold.

With under 1 MB each command takes 1 to 1.8 s. Of that, `import` spends 0.6 s and `verify` 0.4 s in polls that the leader holds for 0.2 s each. That was left as it is.

## The profile

On such a machine with a steady disk, timers were put around the stages of a safetensors export of that benchmark's model, with 4 GB. These are seconds in six exports of 8459bb38. `dd` read the file in 1.1 to 1.4 s, and copied it in 2.0 to 2.5 s.

| Stage | Seconds |
|---|---|
| Python starts | 0.4 to 0.5 |
| Joining: with an agent to start; with one that runs | 0.6; 0.06 |
| In 15 batches, before the first read of the disk: planning, and a fresh window | 0.3 to 0.4 |
| From a batch's first read of the disk to the end of its last | 2.0 to 2.2 |
| After that: checking and copying | 0.1 to 0.2 |
| The last write, and closing | 0.1 |
| All writes, which run beside the reads | 0.8 to 1.0 |

**The reads are the limit, and the start is a third of so short a command.** The whole has 54 to 63% of the rate of `dd` if it starts an agent, and 69 to 76% if not. The stream alone has 83 to 88%.

| Tried, three runs each | The stream, in seconds |
|---|---|
| As it is | 2.5 to 2.8 |
| No writes at all, as a bound | 2.2 to 2.4 |
| `fallocate` before each write | 2.5 to 2.9 |
| That, and four writers | 2.5 to 2.8 |
| Batches of 1 GiB | 2.1 to 2.2 |

So the guess that one writer is too few was wrong. Larger batches gain a fifth, but take 3 GiB of buffers, or 6 if they convert. Nothing was changed.
A window that lasts from one batch to the next could gain at most 0.4 s. Why the agent's eight reads at once take half as long again as the one of `dd` is not known. They wait for their slots of the window, but larger batches, which reuse those, took 1.8 s too.
