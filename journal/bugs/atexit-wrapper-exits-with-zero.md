# A failed `close` in the program's own exit function exited with 0

A tester of the fixes to programs found this, as `atexit_wrapper_exits_with_zero`.

**How it showed.** With `atexit.register(lambda: ckpt.close())`, the last save failed and the exit code was 0.

**Cause.** The exit code was set only if `close` had no Python caller, since a caller might catch the error.

**Fix.** A `close` that fails at exit watches `sys.unraisablehook`, where Python reports an error that leaves an exit function. If the error gets there, the process exits with 1.

**Test.** `tests/integration/save/test_outcomes.py::test_a_failed_close_in_the_program_s_own_exit_function_sets_the_exit_code`.

**Cost.** None.
