# A sharded model with a filtered `state_dict` could not resume

An independent tester found this.

**How it showed.** The resume raised for missing keys, though `strict_loading` was False.

**Cause.** The restore always called `load_state_dict` strictly.

**Fix.** That call follows `strict_loading`.

**Test.** `a_state_dict_may_leave_out_a_part` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Nothing.
