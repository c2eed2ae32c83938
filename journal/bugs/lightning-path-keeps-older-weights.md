# A Lightning path kept older weights

An independent tester found this.

**How it showed.** A path was last saved after batch 10, and `load_from_checkpoint` gave batch 8.

**Cause.** A program's save went now to a file and now to a step, and the latter left the file.

**Fix.** A program's save is always a file, and a step's pointer replaces any file once the step has committed. See [the design](../keeping-lightning-s-contract.md).

**Test.** `a_program_s_save_is_a_file` and `files_and_steps_replace_each_other` in `tests/trainers/test_lightning_paths.py`.

**Cost.** A program's own save blocks for its file, and needs a shared folder.
