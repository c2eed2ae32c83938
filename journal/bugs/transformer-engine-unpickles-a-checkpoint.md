# Transformer Engine ran code from a checkpoint

**How it showed.** The author of [the fix for torchtitan](torchtitan-unpickles-a-checkpoint.md) found it by reading. That library's `set_extra_state` gives a tensor's bytes to `pickle.loads`, and a buffer to `torch.load`. With a stand-in that does the same, a restore made a file that the checkpoint had named. That broke P105.

**Cause.** To Shardline those were only bytes.

**Fix.** If the process has imported `transformer_engine`, the PyTorch and Megatron checkpointers and the DCP reader first read all extra state with the restricted unpickler (`torch/extra_state.py`). That also allows the library's recipes, and nothing of NumPy's. The module then gets the bytes as they were saved.
Bytes that are no pickle, or that ask for no name, pass. Extra state is left alone if the program's own state shows that it is another module's: by that module's class, or by a dtype other than `uint8`.

**Tests.** `tests/integration/security/test_extra_state.py`, and `test_transformer_engine_gets_no_extra_state_that_runs_code` in `tests/trainers/test_megatron.py`. The library needs an accelerator, so both use `tests/support/standin_engine.py`, which follows its published source. **Nothing has run against the real one.**

**Cost.** Such a process unpickles each extra state twice. A pickle with a class or function of the program's own, in a recipe or in the extra state of a module that cannot be told from that library's, needs `add_safe_globals`, and the error says so.
If such a module keeps raw bytes as `uint8`, about 1 in 2,500 random states looks like a dangerous pickle and is refused. It passes if the state has the model itself.
