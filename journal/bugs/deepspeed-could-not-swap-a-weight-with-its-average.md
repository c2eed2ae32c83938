# DeepSpeed could not swap a weight with its frozen average

An independent tester found it, while trying to break [the fix for renamed weights](masters-and-moments-stayed-behind-a-renamed-weight.md).

**How it showed.** The restore raised `NotFoundError` for the trained weight's master.

**Cause.** The master and the moments followed their weight to a frozen one.

**Fix.** A frozen weight takes nothing along. The moments stay, and the master is made from the new weight.

**Test.** The last test of `tests/trainers/test_deepspeed_renames.py`.

**Cost.** None.
