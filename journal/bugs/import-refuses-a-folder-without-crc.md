# `import` called a folder without CRCs damaged

**How it showed.** A tester of the operator's tools imported a folder that was saved after `set_crc32_options(False)`.

**Cause.** PyTorch then writes 0 for each CRC, and `zipfile` checked it.

**Fix.** An archive in which every member's CRC is 0 is read unchecked. Damage to one CRC is still found.

**Test.** `test_a_folder_that_was_saved_without_crcs_is_imported` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** None.
