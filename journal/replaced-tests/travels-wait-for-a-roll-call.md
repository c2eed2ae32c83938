# The random load of archives waits for a roll call

`tests/simulation/travels.py` gave an archive 30 s to take a job's last commit. If a job had been killed in the archive itself, up to 15 s of those were the roll call for that job.
That roll call now takes a minute on purpose ([why](../bugs/rm-took-a-pause-for-death.md)), so no sound system can pass. Seed 9 came to meet the case when one more request changed its random draws.

The load now waits 75 s if the archive lists a job that has not ended. That leaves the same 15 s beyond the roll call. In every other case it waits 30 s as before, and its seeds and assertions are the same.
The failure also showed [a real bug](../bugs/an-archive-never-gets-past-a-killed-job.md), which no longer wait would have hidden.

A second reader accepts this, from reading alone. Only an archive that takes 30 to 75 s, and lists a job that has not ended, newly passes. The wait rests on the product's `VANISHED_SECONDS` and `rules.writers`, so it would grow with them unnoticed. A literal 75 would be safer.

The test now has that number itself.
