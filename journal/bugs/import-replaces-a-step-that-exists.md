# `import --overwrite` replaced a step that was committed just after it began

Found by a tester of the operator's tools on 12cfd57 (`import_replaces_a_step_that_exists`).

**How it showed.** A job committed step 2 and an operator kept it, between the start of `import --step 2 --overwrite` and the opening of its save. The import exited with 0, and step 2 had its bytes.

**Cause.** The command checks that the step is absent, and the leader checks again when the save opens. The leader left that out for `--overwrite`, which should only allow a step below the highest.

**Fix.** The leader refuses an import of a step that exists, whatever its options. From then on the import has the run, so any other commit of that step would fence it first. The command raises `RefusedError` for it, as for its own check.

**Test.** `test_an_import_is_refused_if_its_step_is_committed_after_the_command_has_looked` in `tests/simulation/cases/test_imports.py`.

**Cost.** None.
