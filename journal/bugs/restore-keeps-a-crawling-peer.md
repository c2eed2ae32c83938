# A restore keeps its only peer, however slow

This is open. A restore keeps its only peer, however slow, until that has delivered nothing for a quarter of `timeout`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With a peer that sent 1 kB/s, a restore was still waiting after a minute, although the nodes were well.

**Cause.** `Intake` judges a peer by the rate that this restore has seen so far, which is that peer's own.

**Test.** `test_a_restore_turns_to_the_storage_if_its_only_peer_crawls` in `tests/simulation/cases/test_needless_waits.py`, as a strict expected failure.
