# Numbering Lightning's saves

> **Replaced in part.** A step no longer names the one to resume from, since [a program's own saves go to their paths](keeping-lightning-s-contract.md).

**The problem.** The example saved as the step `global_step`. Lightning can save many different states at one `global_step`: after it has loaded the best weights, with averaged
weights, from a second Trainer, or always, if the module steps the raw optimizer. The strategy compared the parameters' versions to see whether a save would replace other weights. That missed writes through
`.data`, which lost a checkpoint, and it kept all saves but the first out of the run if `global_step` stood still.

**The choice.** A save is the run's highest step plus one, so nothing is ever replaced and nothing is compared. The strategy asks for the steps once, as it is built, so that an outage does not make a save raise.
An older run's steps and tables stay valid, and its numbers go on from its last `global_step`.

**Where `fit` resumes.** The latest step may now hold averaged weights, so each step also names the one to resume from. These rules were weighed. The last two were built, and the last is in use.

| Rule | Fails when |
|---|---|
| The latest step | The program saves averages after `fit`. |
| The first save after each batch | A callback saves averages, since Lightning runs `ModelCheckpoint` after all other callbacks. |
| A `ModelCheckpoint`'s save, or else the first after a batch within `fit` | A callback saves averages in full at a batch at which nothing else is saved. The job then trained on from the averages, in silence. |
| **What Lightning saved itself, or the program saved as `"shardline"`** | The program saves by itself under other paths. The resume then warns, or raises if the run has nothing else. |

The calls for a save of averages are those of an ordinary save, so the third rule was a guess. Lightning makes none with its own files: `ckpt_path="last"` looks only at those of its two callbacks,
a requeued job looks only at `hpc_ckpt_*`, and any other file is loaded only by its path. The last rule is the same, and needs no record of how far training had come.

**What it costs.** Two callbacks that save at one batch now make two steps, so `keep_last` covers fewer batches. Saves on the side could also retire the step to resume from. A job cannot keep a step, so
the save that would do that goes to its path instead.

**A wrong turn.** A second Trainer first read the latest table before it saved. But that read is a restore, so a job that forgot to resume would pass the check of its first save. Now a load looks
through the older steps for a path that the latest table lacks.

**Since changed.** A program's own saves [now go to their paths](keeping-lightning-s-contract.md), so `fit` resumes from the latest step, and every Trainer carries the table on.
