# An archive lacks a best step that fell between two copies

> **Replaced in part.** An archive now [gets every kept or spared step](../archives-in-doubt.md).

This is open. The attempt below [cost an archive its latest commit](earlier-steps-fill-the-archive.md), so it now applies only to steps of which the archive has some try. A late `keep` does reach those.

**Who found it.** The author of [an earlier fix](an-archive-retires-the-best-step.md), by reading.

**How it showed.** A store kept or spared step 2, and its archive had copied steps 1 and 4. With the store lost, the trainer's best step was gone. A `keep` after a job's last copy never reached the archive either.

**Cause.** An archive took only the latest commit.

**The attempt.** After each copy of the latest, after a `keep`, and at the job's end, the leader asks the archivist for the kept and spared steps that the archive has gone past and lacks. Each is a copy of its own, which is added below the archive's latest and retires nothing. It replaces only an earlier try at its step that the store is known to have had.

| Option | Why not |
|---|---|
| Copy those steps first, each as the latest | The latest commit would wait for all of them, and an evaluator's `keep` comes after later copies. |
| Copy each step as soon as it is spared | Trainers spare every save for a while, so `archive_every` would mean nothing. |
| Let the archivist remember what it owes | It was built first. A new archivist did not know, and nothing noticed a late `keep`. |
| Raise in `close` if they are not done | A job that spares all its saves, and so far ended well, could fail. |

**What it left.** A trainer may release a best step between the copy of a latest that names it and its own copy. The next copy then brings the new best step.

**Tests.** `test_an_archive_gets_a_best_step_that_fell_between_two_copies` in `tests/integration/hosted/test_archive.py` is expected to fail unless the archive has an older try. There are also tests of "earlier" copies in `tests/unit/test_ancestry.py`.

**A cure to try.** Let the user say how much room such steps may take. That needs a new option.
