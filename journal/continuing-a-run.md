# A first save continues the run, and retention belongs to it

This replaces "A job that never restored deleted the run" in [jobs-and-runs.md](jobs-and-runs.md). Seven short programs lost work or piled it up on 02823e0, with no machine failing.
Any restore disarmed the old guard, so a fine-tuning job that counted from 0 and a debugging job that saved a day late each fenced the real job and retired its checkpoints.
These are choices of meaning and not of speed. The options were reasoned about, only the chosen ones were built, and there are no measurements.

## How the store knows that a restore is stale

The restored checkpoint may have been retired by the time of the save: with `keep_last=1` one commit is enough.

| Option | Verdict |
|---|---|
| Count the checkpoints that follow it in the run's list. | Retention and `rm` shorten that list, and a restore that found nothing has no place in it. |
| Give the worker the run's counts of commits and rewinds when it restores. | A later rewind to that checkpoint makes it the latest again, which the worker's numbers do not show. |
| **Keep the last 16 changes of the latest checkpoint in the record** (`Run.turns`). | Chosen. The worker brings only a step and a serial, and serial 0 stands for an empty run. |

Rescued commits count towards the three. A job that is preempted more often than `commit_every` makes all its progress by them, and a stale job must not take its run.

The worker applies the same function to what it learnt when it joined and restored, so three of the four slips raise from the first `save`. Only a job that goes stale
after its restore needs the store's answer. `commit` and `close` promise `NotSavedError` and the guard promises `InvalidInputError`, so theirs is both.

## Loading with one object and saving with another

A process remembers its last restore or commit in each run. A launch cannot take over that job's age when it joins, because it may yet restore, and then it is a new job.
So it does that at its first save, which made `Member.follows` and two flags in `torch/dcp/launches.py` needless. The memory is an array, which DCP's background process shares.
A launch that turns out to be fenced by its inherited age must be recorded as such, or its workers would never hear of it. That is why `rules.accept` returns False there and does not raise.

## Thinning with age

| Option | Verdict |
|---|---|
| Keep what is younger than so many hours or days. | A clock that jumps a year ahead, or a run that pauses for a month, retires everything old at one commit. |
| Keep the first checkpoint of each hour. | Its reason never changes, but a clock that is set back lands in hours that have theirs, and nothing new is kept until it has caught up. |
| **Keep the last of each of the last N hours that have one, in order of commit.** | Chosen, as restic does. Any jump only begins a new hour, so it costs one hourly and one daily checkpoint. |

A clock that jumped at every commit still wore the old checkpoints away one by one, until [the leader compared it with its monotonic clock](bugs/a-jumping-clock-wears-old-steps-away.md).

A rescued commit goes once `keep_last` ordinary commits have followed it, which is when it would have gone had it been ordinary. Keeping the last three for good would hold 18 TB for a failure of months ago.

`ls --json` first gave every checkpoint its `reasons`. That failed a test which compares the five documented keys, as a user's script might, so the key is left out when the reason is `keep_last` alone.

## A second rewind

A first rewind to a step that had been trained anew was refused, because the guard knew only the step's number. Knowing the checkpoint alone would be too lax: a script that rewinds to 900 and saves
900 again at every start would pass each time. So the record forgets a rewind when its step is committed coming from a lower one.

## Retention and clocks that jump

- A checkpoint never goes for its age alone. So a pause retires nothing, and a clock that keeps jumping does not wear the hourly and daily checkpoints away.
  If the leader's clock jumps, the hours and days are counted both with the jump and without, so for a while the run keeps up to twice as many.
  A new leader cannot tell a jump from an outage, so it takes the time between the run's last commit and its own start for one.
