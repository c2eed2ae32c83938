# A stale pointer stops a resume from its path

An independent tester of the fixes found this. 2221d449 had no pointers. **It is open.**

**How it shows.** `last.ckpt` names a step that is gone, though the store has a later save under that path. A resume from that path raises `FileNotFoundError`, and names the way on.

**Cause.** A stale pointer cannot be told from [one that a user has put back](lightning-pointer-put-back-gives-a-newer-step.md).

**What was tried.** Loading the later save with a warning was built and taken back. A user who had put a good file back would have got the weights that they meant to leave.

**Test.** `a_pointer_that_is_put_back_names_its_step` in `tests/trainers/test_lightning_paths.py` demands the error.
