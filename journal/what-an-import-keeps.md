# What an import keeps

**The problem.** An import took the tensors and passed over the rest without a word. A LoRA file lost the alpha in its header, a model its config, and a DCP folder the nesting by which converters name
the weights. An export of step 50 came back as step 0, which torchtitan takes for a seed.

**The rule.** Every file in the folder is read as weights, kept, or named. Readers get their files through one object, `Source`, so whatever they have not asked for is a side file, and a new format needs no list of its own.

| Question | Chosen | Not chosen |
|---|---|---|
| Where side files go | Tensors of bytes under a hidden name. They stream, and have parity, with no new stored form. | The manifest, which the leader holds. Plain values, which are read whole. |
| Large side files | Left out and named over 256 MiB. | Keeping all. A folder from a hub often has the same weights in several formats. |
| Headers that differ between files | An export writes the source's files again. That also keeps a name such as `adapter_model.safetensors`, which its loader needs. | One merged header, which must drop one of two values. |
| Where an export puts the step and the trees | One label beside the files, with their sizes, so that it does not speak for a later save into that folder. | Entries in the DCP folder, which converters would show as state. |
| A folder named `step-1000`, and no `--step` | Step 1000, since that name is where the trainers themselves keep it. | A refusal, which would stop scripts that work. |
| Ranks' copies in a folder saved without collectives | All are read and compared. | Taking rank 0's, which gives the other ranks wrong values. |

**What cannot be known.** The files of DCP's Hugging Face writer have each piece's offset, but no tensor's shape and no count of ranks. Without the last rank's file they are a whole, smaller model.
At first the import warned, since users might only pass a flag with the count of the files that they have. But it still committed short tensors. It now asks for the size of the job, which a user knows without the folder,
and needs every numbered file from every rank. A rank with nothing to write leaves the same gap as a lost file, so such a folder must go through DCP's consolidation, which in 2.13 takes no integers.

**The cost to a save.** `StorageWriter` now stores DCP's paths. For 14,400 names that is 29 kB, and took 0.25 s of CPU on a loaded machine, so it is done again only when the paths change.
