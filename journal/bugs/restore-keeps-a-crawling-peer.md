# A restore keeps its only peer, however slow

This is open. A restore keeps its only peer, however slow, until that has delivered nothing for a quarter of `timeout`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With a peer that sent 1 kB/s, a restore was still waiting after a minute, although the nodes were well.

**Cause.** `Intake` judges a peer by the rate that this restore has seen so far, which is that peer's own.

**No small rule fixes it,** by a reading of the code, and none was built. A least rate would be a guess: to its reader, a slow peer looks like its own slow link or a holder that serves many, and leaving those would load the storage for nothing. Telling them apart takes a second read that races from storage.

**Test.** `test_a_restore_turns_to_the_storage_if_its_only_peer_crawls` in `tests/simulation/cases/test_needless_waits.py`, as a strict expected failure.
