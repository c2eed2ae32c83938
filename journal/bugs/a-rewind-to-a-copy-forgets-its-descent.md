# A rewind to a copy forgets what the copy descends from

An independent tester of the fixes found this. 2221d449 did not have it. **It is open.**

**How it shows.** A store stops at step 300. A second one goes on from the archive to 110, which is archived, and in another launch to 120. Step 120 is copied to the first store, which is rewound to it. The archive then refuses the job, and advises a rewind to 110.

**Cause.** A copy below the latest leaves its lines only in `Run.inherited`, and a rewind notes only the checkpoint's own line.

**What to try.** Keep each such copy's lines with it. The joined order of `inherited` does not show what came before what.

**Test.** `test_a_rewind_to_a_copy_brings_its_descent_along` in `tests/unit/test_ancestry.py` is expected to fail.
