# A test of the warning that counted on a checkpoint's exact size

`test_status_warns_long_before_that` made 2, 12 and 2 commits in three launches, with a run's record scaled down to 3 KiB. It expected the warning `large_record` after the 14th, and room for two more. The last of them fitted by less than one checkpoint.

Format 9 stores each checkpoint's line of work, which retention and restores need. The warning still came in time, but the 16th commit no longer fitted.

## What the format cost

| In this simulated run | Format 8 | Format 9 |
|---|---|---|
| Bytes for each checkpoint | 117 | 134 |
| Checkpoints of one launch in 8 MiB, computed from that | 71,700 | 62,600 |

A launch's entry has grown too, by about 40 bytes. The manual says about 60,000 checkpoints, which still holds.

## The new tests

The test now counts how many commits fit. It expects the warning after half of them, which is earlier than before, and the rest is as it was.

The old test also bounded a checkpoint's size, by accident. `test_a_record_has_room_for_as_many_checkpoints_as_the_manual_says` does so on purpose, by the manual's figure. That bound allows the 17 new bytes, and only about five more.

A second reader accepted the change, and noted that no test holds the manual's figure for a run with a launch for each checkpoint. It is 15,000, and by the same method about 26,000 fit.
