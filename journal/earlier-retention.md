# A checkpoint keeps the retention that it was committed under

**Problem.** Retention belongs to the run, and each commit sets it. A second job with a copied run name and `keep_last=1` so deleted all eight checkpoints of the first with one commit.

**Options.**

- Refuse a lower retention without `overwrite=True`. That stops a job which lowers it on purpose, at its first commit.
- Retire at most one checkpoint for each commit. A job that commits in a loop still deletes all within seconds.
- Retire a checkpoint only if both the present retention and its own would, with its own counting the commits since. Ten quick commits of the second job would still delete all.
- The same, with both applied to the checkpoints that the run has.

**Choice.** The last. The second job's own checkpoints retire each other, so they never push the first job's out. The price is that lowering an option on purpose frees no room until `rm`.
The run never has more than its earlier options allowed, the commit warns once, and `ls` gives the reason `earlier_retention`.

The record lists the earlier retentions with the serials that ended them, and forgets one once no checkpoint is under it. A field in each checkpoint would have grown every record and pin, and needed a migration. An older record has an empty list, which is right for it.
