# Two tests of an archive's earlier steps

Both demanded a copy that [could cost the archive its latest commit](../bugs/earlier-steps-fill-the-archive.md), and that fix is undone.

- `test_an_archive_gets_a_best_step_that_fell_between_two_copies` in `tests/integration/hosted/test_archive.py` keeps its three cases as strict expected failures. Three new cases make the same checks where the archive has an older try at the step.
- `test_a_kept_step_that_comes_late_stays_until_its_store_releases_it` in `tests/unit/test_ancestry.py` now archives an older try first. Its assertions are unchanged.

## The verdict of a second reader

**Yes for the first as it was written, and no now.** Its older try had the same bytes as the kept one, and the old cases stop before they read any. So an archive that answered with the wrong try passed. The two tries now differ.
An archive that lacks the step is the open bug, which the old cases still show with their old workload.

**No for the second.** It makes the same demands of a step that has arrived. Its old history is that of the expected failures.
