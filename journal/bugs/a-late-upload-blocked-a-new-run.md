# A run that was deleted during an upload could not be made anew

Found by an independent tester.

**How it showed.** A run's folder was deleted while a rescue uploaded. Every new launch, `rm --all`, and `ls` of the whole store then raised `DataLossError`.

**Cause.** Any folder in `saves/` was taken as proof that the run's records were lost.

**Fix.** Only a serial of the run's own origin is such proof.

**Test.** `test_a_late_upload_of_a_deleted_run_does_not_keep_it_from_being_made_anew` in `tests/simulation/cases/test_stand_ins.py`.

**Cost.** The late files stay until somebody deletes them. A run that loses all of `records/`, with `origin`, starts afresh beside its old saves.
