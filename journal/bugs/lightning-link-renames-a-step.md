# A link made over a saved path gave its step to the link's target

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

**How it showed.** A tester of the fixes saved two steps under two paths, and made the second path a link to the first. A new job then got the later step for both.

**Cause.** The example resolves the paths of a saved table again at each read, and the highest step of two spellings counts.

**Fix.** A path of the table that is a link now is left out.

**Test.** A case of `test_another_job_finds_what_a_path_stands_for` in `tests/trainers/test_lightning.py`.

**Cost.** A step that an earlier copy of the strategy saved under the name of a link is no longer found by that path.
