# The check of progress forbade a wait that the manual describes

Seed 99001900 failed on 568b23e6. A job with `mirror=False` lost all its hosts and the leader in a blackout. An import then waited a minute for those hosts, as [the manual](../../docs/import-and-export.md) says it does for any job that took snapshots. The check applied a restore's rule to it, which gives the minute only to jobs with mirrors, and so demanded its end within 45 s.

The bound is now 65 s if all jobs are over, and every command that still runs is an import without `--overwrite` into a run with such a job. That job must have lost every host or agent, no host may know it any more, the leader must have changed since it began, and no later launch may have committed.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only where such an import ends between 45 and 65 s, and the manual gives it a minute there. No restore, save or other command gets more time, and no check of safety has changed.

**Why the store was not changed.** A restore goes on after its 10 s, but an import is refused at the end of its wait. A shorter one would refuse imports that succeed today, when the hosts return within the minute.

`test_the_checks_allow_an_import_the_minute_for_an_unmirrored_job_only_if_nobody_can_be_asked` has the story, and three near misses that get no more time.

## The verdict of a second reader

**Yes, so the change is reverted.** The store must carry on without data that can be recomputed, and the minute is agreed only for the holders of a held snapshot. A job with `mirror=False` has only staged ones, which a restore gives up after 10 s. An import that waits a minute for them passed the new check and failed the old one.

`test_an_import_does_not_wait_a_minute_for_the_lost_hosts_of_an_unmirrored_job` has the story as an expected failure.
