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

The export reached 86%, 40% and 65% of the rate of the same run's `dd` copy, against a target of 70%, and its median is worse than before. That disk's writes varied sevenfold, and the export was not profiled there.
Two things remain to try: several writers at once, and a window that the agent keeps between batches.

With under 1 MB each command takes 1 to 1.8 s. Of that, `import` spends 0.6 s and `verify` 0.4 s in polls that the leader holds for 0.2 s each. That was left as it is.
