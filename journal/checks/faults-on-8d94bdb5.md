# The fault checks on 8d94bdb5

`make faults-short` ran once with `FIRST=827196857`, on 16 cores while the tests of the trainers had the other 16. It took 14.4 minutes, and **two of its seven checks failed.** Neither lost a step or gave a wrong byte.

| Check | Faults | Commits | Violations |
|---|--:|--:|--:|
| The simulator, 1,200 seeds | 173,338 | 13,501 | **1** |
| History on servers, with an outage | 82 | 452 | 0 |
| History with whole domains | 81 | 304 | 0 |
| History in a folder | 98 | 644 | 0 |
| History in a bucket | 54 | 290 | **1** |

The trainers beside their own files and the property tests passed.

## A rank that followed a rollback after 2.7 s

In the bucket, one rank left a step out, restored and saved it again. The two others had saved it first, and were so slow that they began their restore 2.7 and 4.3 s after that second try. The leader gave them one second, took the job for one whose ranks had made different numbers of restores, and the quick rank's next `save` raised. That was a known issue.

The leader cannot tell a slow rank from one that waits in a collective for the quick one, and so will never restore. With no bound, such a faulty program would stand until `save_deadline`, and two cases demand that it is told within seconds. So the timer stays, and the ranks that are ahead now wait 5 s. The known issue's trigger of 3 s has become its control, and the new trigger is 8 s. The checker is unchanged.

## Seed 827196919, which is open

A job that had taken over called `save` for step 16, took a snapshot of step 17, and restored that with `"held"`. Step 16 was committed, and then step 17 too. The checker allows a takeover's first commit with no timer, and this was its second. The likely cause is that the snapshot's commit had been asked for before the save ended, and was not called off. It costs one needless commit of a state that the job really had. Neither the system nor the check was changed.

The sweep also said that this seed's replay differed from its run, at two lines that print alike. The replay has the same violation, and the difference is not traced.

## The other checks on that commit

- **The history checker with local disks** ran on servers, in a folder and in a bucket (`--seed 731005101 --faults 300 --local-disks`): 421 faults, 2,239 commits and no violation.
- **Stores of 2221d449 and 09a6c82a** opened whole on servers, in a folder and in a bucket, and the programs in the release's documents ran: 21 of 21 cases.
- **In a fresh clone on four cores,** beside other work, `make demo` took 50 s and `make test` 456 s, with its install.
- **[The independent tester's check](promises-checked-with-censuses-and-local-disks.md)** ran again with fresh seeds, in eight runs on the three kinds of store: 178 faults, 932 commits, 1,799 held snapshots and 2,646 restores. It had **one flag,** and no wrong byte or lost step.

In that flag a follower of `"held"` got step 74 after step 75. A job had left a staged snapshot of step 75, and its restart on other hosts went on from step 73 without it. The old snapshot was then committed after all, and so was the restart's step 74, which made that the run's latest.
The follower takes a step below the run's last commit for a rollback that the job meant. Both steps had the right bytes. It is a known issue.

The long `make faults` did not run on this commit.

## Again on fabc6a06

Its source differs only by the 5 s above. `.ci/run` passed on it in one piece, in 2,387 s with the environments already there. The checks below then ran side by side.

- **`make faults-short` failed** with `FIRST=817079180`. The four histories had 316 faults, 1,542 commits and no violation, and the trainers and the properties passed. Two of the simulator's 1,200 seeds broke a rule of progress, and neither is traced. In 817079338 a launch still waited 45 s after all faults had healed. In 817079572 a rank with one arena skipped a snapshot that it could have taken.
- **The independent check** had 172 faults, 918 commits and 2,562 restores, and **two flags.** A follower of `"held"` went back again, from step 106 to 105, after a restart had gone on without step 106. And the process that starts an agent once got `ENOMEM` from `fork`. The kernel killed nothing for memory, and that is its answer in a process namespace that has just been ended, as the harness does to lose a host. That cause is likely, and not proved.
- **`make slurm`** passed its nine tests, and the old stores and programs all 21 cases.

The long `make faults` did not run on this commit either.
