# A Transformers branch could not name its parent's best step

An independent tester found this.

**How it showed.** With `load_best_model_at_end`, `start_from` and that step as `resume_from_checkpoint`, `train` raised `IndexError`.

**Cause.** It compared the resumed step with the last of the branch's own, which had none.

**Fix.** The parent's step then counts as the latest, as it does for `train(True)`.

**Test.** `test_a_transformers_branch_may_name_its_parent_s_best_step` in `tests/trainers/test_resumes_of_trainers.py`.

**Cost.** There is none.
