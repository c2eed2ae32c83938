# A wrong date at an agent's start turned the local disks off

Found by an independent tester.

**How it showed.** One agent started while its calendar was three days behind, as before NTP has answered. No host of the job wrote a snapshot to its disk for a day. After a power cut the restart got step 3, where step 9 was held.

**Cause.** What a drive owes to its budget of writes is stored as the date by which it is paid. A date that went back turned a small debt into one of two days, and one spent host stops all. After a date that had been ahead, each new agent owed that much again.

**Fix.** The file also says how much was owed when it was written, and no agent takes on more than that (`agent/save/wear.py`). One that finds the date to be off writes the file anew.

**Cost.** After a wrong date, a drive may get up to a day's writes more than its budget. A debt that was real is not reduced by the time before that agent's start. An earlier release ignores the new file.

**Test.** `test_a_date_that_goes_back_adds_nothing_to_the_debt` in `tests/unit/test_wear.py`.
