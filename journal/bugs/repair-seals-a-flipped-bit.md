# A rebuild gave a flipped bit valid checksums

**How it showed.** One bit flipped in a node's memory between the check of a section and its coding. `verify` then called the step intact, and a restore returned a wrong byte, or raised although five good fragments existed (`repair_seals_a_flipped_bit`). The review of 9c4015d found it.

**Cause.** The rebuild dropped the writer's checksums and made new ones. `decode_blocks` believed the lowest fragment's checksum alone, and `salvage` tried only the lowest k fragments. A writer's top-up also coded its bytes again without comparing.

**Fix.** `recode` decodes the new fragment once more and compares it with the writer's checksums, which also finds a flip during the coding. A block counts as intact only if all intact records that gave it carry the same checksum, and `salvage` tries every choice of k. So restores also go around such a fragment in an older store, unless k is 1, though `verify` does not name it. A top-up is given up if its checksums differ from the first.

**Test.** `tests/unit/test_writers_checksums.py`. The bench in `tests/unit/test_rebuild.py` now stubs `recode` where it stubbed `encode`, and asserts the same.

**Cost.** A rebuild spends one more decoding on each section. Formats and messages are unchanged.
