# A loader's state that grows into a circle

`test_nor_is_one_that_grows_into_such_a_shape` in `tests/trainers/test_torchtitan_loader.py` demands that a save refuses a shape which a restore would refuse. Its shape was a list of 3,000 children that point back, and [that is now restored](../bugs/sound-pickles-commit-and-are-refused.md).
The children now have a second holder, which a restore still refuses. The assertions are the same.

## The verdict of a second reader

**No.** The old shape now restores, so to save it breaks no promise. The new shape grows in the same way with no new name, and must still be refused at the save.
