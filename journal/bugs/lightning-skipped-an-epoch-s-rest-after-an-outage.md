# After an outage, Lightning skipped the rest of an epoch

An independent tester found this by pausing the coordinator while a job was about to stop, as at `max_time`.

**How it showed.** A save had been left out, and `fit` then stopped within an epoch. The restart began the next epoch, so two epochs had 27 steps for 40. Lightning's own files gave 40.

**Cause.** The save that makes up for one comes as `fit` ends, and by then Lightning has counted the cut epoch as done. A resume opened that epoch again only under `max_steps`.

**Fix.** That save is made with the counts of an epoch that is still open, so any resume goes on within it.

**Test.** `test_the_save_that_makes_up_for_one_within_an_epoch_goes_on_there` in `tests/trainers/test_saving_in_an_outage.py`.

**Cost.** The cut epoch's opening and closing hooks run a second time. Such a step from an earlier release still skips the rest, since it looks like one that Lightning itself saves at the stop.
