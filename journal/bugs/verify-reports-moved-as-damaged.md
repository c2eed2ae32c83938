# `verify` reported damage that was not there

**How it showed.** While fragments moved to a new disk, `verify` found damage on perfect nodes (`verify_reports_moved_as_damaged`). It did the same on nodes that were short of descriptors (`verify_blames_the_disk_for_descriptors`). The review of 9c4015d found it.

**Cause.** It located the fragments once, and a node answered "not intact" whenever it could not read a file.

**Fix.** A node says that a file has gone, and `verify` then locates that segment again, up to three times. What is still missing counts as lacking, and not as damaged. A node that lacks descriptors or memory raises, so `verify` fails with that cause, and the scrub goes on from its bookmark.

**Test.** `test_a_fragment_that_moves_meanwhile_is_not_damaged` in `tests/simulation/cases/test_verify.py`, and `test_a_lack_of_descriptors_is_no_verdict_on_a_fragment` in `tests/unit/test_ailing_disk.py`.

**Cost.** `Inspected` has a new field. Each further look takes a second, and reads no copy twice.
