# Lightning's "last" loaded nothing without its folder

An independent tester found this.

**How it showed.** On a host without the pointers, `test(ckpt_path="last")` tested untrained weights. `fit` began anew, and its first save was refused.

**Cause.** Lightning resolves "last" by listing files, before the strategy has a Trainer or a process group.

**Fix.** A Trainer with one of our strategies now hands it "last" as it is. Rank 0 lists the files in Lightning's way, and takes the run's table if there are none. The table has no links, so the newest save in the callback's folder stands for one.

**Test.** `test_last_needs_no_folder` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Lightning has no hook that early, so importing the adapter wraps its private `_parse_ckpt_path`. That changes nothing for other strategies.
