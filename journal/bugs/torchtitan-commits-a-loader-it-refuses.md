# torchtitan committed a loader's state that its restart refused

**How it showed.** A dataset whose state had a `np.random.Generator` saved all along, and every restart raised. 9c4015d resumed. A tester of the clients found it (`torchtitan_commits_a_loader_it_refuses`).

**Cause.** [The list of names](torchtitan-unpickles-a-checkpoint.md) had no random generators, and was applied only at the restore.

**Fix.** The generators of Python, NumPy and PyTorch are allowed. NumPy's are made by our own constructors, and refused at a position outside their buffer, which NumPy does not check (`torch/dcp/generators.py`).
Whenever the loader gives a state with a name that it has not had before, that state is read as a restore would read it, so the save raises with that name. A job that excludes the loader from loading is not checked.

**Tests.** `tests/integration/security/test_pickled_generators.py` and `tests/trainers/test_torchtitan_loader.py`.

**Cost.** Each save passes once more over the loader's pickle, in C. A state with another class now stops the job at its first save, until the program declares that class safe.
