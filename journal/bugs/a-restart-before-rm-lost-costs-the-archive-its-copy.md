# A restart between `rewind` and `rm --lost` cost the archive its only copy

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** It was a lead in [the long checks](../checks/faults-on-68592f9c.md), and a developer showed it on real processes.

**How it showed.** A store lost step 20, which its archive had. `rm --lost` refused, since a dead job might have left a snapshot, and advised a rewind to an intact step. The job restarted after the rewind to step 10, before the second `rm --lost`. The archive took its step 11 and retired step 20.

**Cause.** A rewind tells the archive that a user has left the later steps. Only `rm --lost` [takes that back](a-rewind-from-a-lost-step-costs-the-archive-its-copy.md).

**Fix.** The rewind is needed only to end the snapshot, and one to the lost step itself does that without leaving any step. The refusal and the manual now ask for that one. A restart in between raises `DataLossError`, and after `rm --lost` the archive refuses the job until its step is copied back. No rule of the store has changed.

**Tests.** `tests/integration/hosted/test_lost_steps_in_an_archive.py`. The first test follows the refusal's advice. The second is expected to fail.

**What is left.** A user who rewinds past a lost step anyway, by the verb or by `rewind=True`, still loses the archive's copy. A rewind does not know that a step is lost. In a folder or a bucket it would have to read all the bytes that it leaves, and on servers it cannot tell while a node is down. An archive that kept every step which a rewind has left would fill up. Neither was built.

This is open.
