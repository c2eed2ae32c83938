# An archive retired a trainer's best step

Found by reading, and then shown on real processes.

**How it showed.** With `keep_last=1`, the store had its spared step 1 and step 3. The archive had received both, and had only step 3. Steps that `keep` had kept went too.

**Cause.** A copy told the archive the run's retention, but not which steps are exempt from it.

**Fix.** Each copy lists the identities of the spared and the kept steps, and the archive spares those. [The decision](../sparing-a-trainers-steps.md#in-an-archive) has the details.

**Tests.** `test_an_archive_spares_what_the_trainer_spares_until_that_is_released` in `tests/integration/hosted/test_archive.py`, and `test_an_archive_spares_a_kept_step_for_as_long_as_its_store_keeps_it` in `tests/unit/test_ancestry.py`.

**Cost.** The archive holds those steps. Each copy makes one more request, and a copied run's record grows by up to 3 kB.
