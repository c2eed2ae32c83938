# Earlier steps filled an archive, and no later commit got in

> **Replaced in part.** An archive now [gets every kept or spared step](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** An archive had room for 8 steps, and a trainer spared 12. `close` filled the archive with them. The next job's commit did not fit, and its `close` raised.

**Cause.** [An earlier fix](an-archive-lacks-the-best-step.md) copied every kept or spared step, whatever room there was.

**Fix.** That fix is undone for steps that the archive never had. An earlier step is copied only in place of the archive's older try at it. If the step is kept, retention spares that try until then. So the archive holds no more steps than if each had been saved once. `close` names the kept steps that it has missed.

These options were weighed, and none was built.

| Option | Why not |
|---|---|
| Leave room for a few commits | A bucket or a user's quota does not say how much is free. If every save is spared, any reserve only puts the failure off. |
| Delete earlier copies when a commit does not fit | A full folder may not take the record that frees them, and the archive's copy may be the only sound one. |
| Copy kept steps, and no spared ones | A run may keep 1,000 steps. |

**Test.** `test_an_earlier_step_takes_no_room_that_the_archive_has_not_given_it` and `test_an_older_try_holds_the_place_of_a_kept_step` in `tests/unit/test_ancestry.py`, and `test_close_names_the_kept_steps_that_the_archive_has_missed` in `tests/integration/hosted/test_archive.py`.

**Cost.** A best step that falls between two copies is not archived, as in the release.
