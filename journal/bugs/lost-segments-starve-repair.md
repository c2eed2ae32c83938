# Lost segments starved all other repair

**How it showed.** Ten segments of the newest step were beyond repair. Repair tried them for ever, and never reached the intact older step, which the next lost node took (`lost_segments_starve_repair`). The review of 9c4015d found it.

**Cause.** A failed job was held back for 5 s, and then went to the head of its node's queue again, since it had the least margin. Such jobs also used up the length of the queue.

**Fix.** Each node has a second queue for segments that have failed, the fewest failures first. After a retry has failed, fresh jobs get as much time as it took. Retries do not count towards the length of the list. A longer hold would only have raised the number of lost segments that it takes, and putting retries last would make a passing failure wait for a whole disk's repair.

**Test.** `test_segments_that_cannot_be_rebuilt_starve_no_others` in `tests/simulation/cases/test_repair_goes_on.py`.

**Cost.** None. Hopeless tries can still take half of a node's repair time.
