# A skip beside a silent host

**The find.** Seed 64000072 once showed a "needless skip" in a job without mirrors. Step 1 was being uploaded to slow nodes, and all hosts had sealed step 3. One host reported step 4 and was cut off before it sealed its part. After 5 s the others heard `staged`, and then skipped, since all three arenas were in use.

My first guess was the rule that [a restore ends no commit](../reads-end-no-work.md), which was new then. But no restore has a part in it. The leader keeps step 3 because [an unsealed snapshot displaces none](an-unsealed-snapshot-displaces-none.md). The check was older than that rule, and held that only a failed mirror needs the third arena.

| Option | Why not |
|---|---|
| Release step 3 | The silent host may have given step 4 up, and both would be lost. |
| Release step 4 | A rank has heard `staged`, and the host may come back with it. |
| End the upload sooner | The host has 10 s to come back, and a free arena gains nothing before it does, since no snapshot is whole without it. |

**The change.** The checks of skips have one more excuse. The rank's last whole snapshot got `staged` at least 5 s after it began, and another rank heard that over a second later or not at all. The excuse ends a second after that rank hears. It rests on what the ranks have heard, and not on the leader's word.

**Can a history that breaks a promise pass the new check and fail the old one?** No. It excuses only a skip, which the manual allows while three arenas are in use. `test_an_unmirrored_job_may_skip_only_while_a_silent_host_has_yet_to_seal` tells the story, and shows that a leader which hoards arenas is still caught if the host is well or has come back.
