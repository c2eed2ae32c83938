# Numbering Lightning's saves

**The problem.** The example saved as the step `global_step`. Lightning can save many different states at one `global_step`: after it has loaded the best weights, with averaged
weights, from a second Trainer, or always, if the module steps the raw optimizer. The strategy compared the parameters' versions to see whether a save would replace other weights. That missed writes through
`.data`, which lost a checkpoint, and it kept all saves but the first out of the run if `global_step` stood still.

**The choice.** A save is the run's highest step plus one, so nothing is ever replaced and nothing is compared. The strategy asks for the steps once, as it is built, so that an outage does not make a save raise.
An older run's steps and tables stay valid, and its numbers go on from its last `global_step`.

**Where `fit` resumes.** The latest step may now hold averaged weights, so each step also names the one to resume from. These rules were weighed, and only the last was built.

| Rule | Fails when |
|---|---|
| The latest step | The program saves averages after `fit`. |
| The first save after each batch | A callback saves averages, since Lightning runs `ModelCheckpoint` after all other callbacks. |
| Only what a `ModelCheckpoint` saved | The program saves by itself, or on preemption. |
| A `ModelCheckpoint`'s save, or else the first after a batch within `fit` | A callback saves averages in full at a batch at which nothing else is saved. The calls are those of an ordinary save, so no rule can tell. |

A save after `fit` cannot be told from an average either, and Lightning's own averaging callbacks put theirs into the model as `fit` ends. So it counts only where `fit` saved nothing, and a resume
that passes over it warns. That costs at most the steps since the last periodic save. A program overrides all this by saving to the path `"shardline"`.

**What it costs.** Two callbacks that save at one batch now make two steps, so `keep_last` covers fewer batches. Saves on the side could also retire the step to resume from. A job cannot keep a step, so
the save that would do that goes to its path instead.

**A wrong turn.** A second Trainer first read the latest table before it saved. But that read is a restore, so a job that forgot to resume would pass the check of its first save. Now a load looks
through the older steps for a path that the latest table lacks.
