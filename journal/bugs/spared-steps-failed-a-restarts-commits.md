# In a job's first 6 s, commits failed for want of room that retired steps held

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** A disk had room for `keep_last` and two more steps. A restart committed every 0.8 s, and its third and fourth commits raised "No space left on device".

**Cause.** A new job [spares the listed steps](retention-takes-a-reader-s-step.md) until readers have been heard, and an upload failed at once on full storage.

**Fix.** The leader tells the hosts while it spares a retired step. An upload that begins meanwhile repeats a write that finds no room, for 12 s. To give the steps up at once would cost a reader its step.

**Cost.** Such a commit waits for some seconds, and on storage that stays full it fails up to 17 s later.

**Test.** `test_a_save_waits_for_the_room_of_the_steps_that_a_new_job_spares` in `tests/simulation/cases/test_leases.py`.
