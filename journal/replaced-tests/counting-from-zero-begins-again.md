# A job that counts from zero begins the run again

**The rule.** A job with `overwrite=True` begins the run again unless it has resumed from a step that is no higher than its first commit. So one that loads step 5 and then saves step 1 begins again, and "sound" no longer gives it step 5, which is of another numbering.

**The check.** The simulator held that no job which has restored anything begins again. Seeds 65000201 and 65000226 failed that as soon as the rule had changed. It now counts only the restores of a step that is no higher than the commit.

**Can a history that breaks a promise pass the new check and fail the old one?** No, but the rule has a cost. If all of such a job's own steps have NaNs, "sound" raises `NotFoundError`, and the step that it loaded stays only as long as the old run's other steps.

The rule's author has read the check a second time, and agrees.

A second reader finds that the check follows the rule, and is looser only for a job with `overwrite=True` that commits below every step that it has restored. There retention may take the loaded step though it is the newest with no NaN, so the answer above holds only because that promise is read as of one beginning.
