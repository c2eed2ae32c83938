# A resumed Trainer never evaluated an epoch

An independent tester found this on real processes.

**How it showed.** A job with snapshots was killed while it evaluated its best epoch. Its restart neither evaluated nor saved that epoch, and returned a worse model.

**Cause.** The snapshot of an epoch's last step came before `on_epoch_end`, and Transformers resumes such a step in the next epoch.

**Fix.** A snapshot is taken once the next batch has been fetched, or once the epoch's work is done. Counting steps would not do, since data may have no length.

**Test.** The case "epoch" in `tests/trainers/transformers_differential.py`.

**Cost.** A job that dies while it fetches a batch loses one more step.
