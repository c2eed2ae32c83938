# A run records its history

**The problem.** A step is a name and a measure of progress, and a serial is an address and an age. Nothing recorded what a checkpoint had come from, so retention, rewinds, archives, "sound", `rm --lost` and `report` each guessed it in a way of their own. Once a kept step could [get a negative number](a-kept-step-makes-way.md), and a copy or a twin a new serial, those guesses deleted daily checkpoints. Independent testers found nine such bugs in one hour.

**The rules.** They are in `format/history.py`.

1. A commit records its *line*, which is a stretch of work in which the saved steps only rise. `Run.forks` says where each line has left another. A step is only a name: progress is `saved_step`, and nothing is newer than what it has led to.
2. Only a rewind abandons. It abandons what has led to the step that it leaves or [was committed after its target](bugs/a-rewind-left-a-mistaken-job-the-daily.md), and brings back what has led to its target.
3. A commit never replaces what must stay. A kept step that a rewind has passed, and the last sound step, make way.

| Option | Why not |
|---|---|
| Refuse a rewind to a negative step | An operator who regrets a rewind could not go back. The archive's and the report's guesses would stay. |
| Compare `saved_step` everywhere | It cures the negative numbers alone. Two histories still share their numbers. |
| A pointer to the parent | It breaks once the parent is retired, or is absent from an archive. A line survives both. |
| Abandon whatever has not led to the latest | It would cost the daily steps from before `overwrite=True`, which the manual keeps. |
| Let lines decide what an archive deletes | Format 7 did, and [lost steps by it](archives-in-doubt.md). Doubts still decide that. The field is stored as `line_id`, since format 7 has a `line` of another type. |
| Let any commit lengthen its parent's line | Two mounts or two stores would then put different work on one line. So only the last commit that was made here, `Run.tip`, can be continued. |

**What the store cannot know.** A restore may be only a read. So a job that commits above its own last commit is taken to have gone on from that, unless one of its snapshots was lower. Two copies of one folder both have the tip, and so lengthen one line. Doubts still protect their archive.

**Older records.** `history.infer` gives them lines as they are read. It abandons nothing, and takes back what release 0.2.0 abandoned at a rewind to a negative step. An old archive has no trace of some rewinds, and then counts a step too many as history.

**What it costs.** Record format 9. A checkpoint takes 17 more bytes in the record. A run that never goes back has no forks. Each other line takes about 22 bytes, and beyond the newest 256 that have no checkpoint left, such lines are cut out. An archive then no longer counts their steps as history, which deletes none.

**The test.** `tests/unit/test_history_of_a_run.py` plays random commits, rewinds, `keep`s, rollbacks, new beginnings, copies and merges, and judges them by each step's true parent. On bbedc1e4, 90 of its first 200 stories fail: 47 lose a daily step, 32 a kept one, 10 lose a step in the archive, and in one an old copy becomes the latest.
