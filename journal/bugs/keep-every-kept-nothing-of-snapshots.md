# `keep_every` kept next to nothing of a job that takes snapshots

**Who found it.** An independent tester who had only the manual.

**How it showed.** With the README's loop and `keep_every=100`, none of steps 100 to 500 was kept, `follow(every=100)` got none, and nothing warned.

**Cause.** The timer commits whichever snapshot is the newest, and only a commit can be kept.

**Fix.** A snapshot of a multiple is committed at once, and takes the place of an upload that only the timer has begun. It never waits for another multiple or displaces one, so commits neither queue nor starve, and it takes only the arena that commits have. The job's next commit names the multiples that it has passed.

A follower's `every` begins no commit, since a reader must not load the job's links. The manual says to give the job the same `keep_every`.

**Cost.** One commit for each multiple. With `keep_every=1`, a job that takes snapshots now commits without a break.

**Test.** `tests/simulation/cases/test_multiples.py`.
