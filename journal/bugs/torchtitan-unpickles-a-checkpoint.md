# A restart of torchtitan ran a pickle from the checkpoint

**How it showed.** The review of 9c4015d replaced the loader's state in a step, with a job's token. The restart ran its code.

**Cause.** torchtitan pickles that state itself, and its loader calls `pickle.loads` on whatever it gets back.

**Fix.** The manager puts a check before the loader's `load_state_dict`, which also covers subclasses. It unpickles the state with the import's list of constructors and PyTorch's safe globals, and gives the loader a new pickle of the result. The check is made at the restore, where a refusal loses nothing. The only other such call that we found in the trainers is Transformer Engine's, for its FP8 extra state. It cannot be run here, and docs/security.md names it.

**Test.** `test_a_restart_runs_no_code_from_the_loaders_state` and the test after it in `tests/trainers/test_torchtitan_restarts.py`.

**Cost.** A dataset whose state holds classes of its own must give them to `torch.serialization.add_safe_globals`. The error says so.
