# A folder of torchtitan's within the store's was taken for a run

An independent tester found this.

**How it showed.** With `initial_load_path=STORE/old/step-9`, the job raised that run "old" has no step 9.

**Cause.** Only the path's spelling decided.

**Fix.** A folder that has DCP's `.metadata` is torchtitan's to load. One within a bucket's prefix is still taken for a run.

**Test.** `test_a_folder_of_torchtitan_within_the_store_is_no_run` in `tests/trainers/test_torchtitan_loader.py`.

**Cost.** None is known.
