# ZeRO-3 refused a rank that had no part of some weight

An independent tester found it, while trying to break the rule that a rank is in its place only with the boxes that it saved.

**How it showed.** A job with a bias of one item and a value that differed by rank could not resume on its own two ranks. Release 0.2.0 could not either.

**Cause.** A rank without a part reads one item aside, and that counted as another rank's share.

**Fix.** The adapter names what it reads aside. Neither those names nor their boxes count against the rank.

**Test.** The last test of `tests/trainers/test_deepspeed_renames.py`.

**Cost.** None.
