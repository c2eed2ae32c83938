# Two excuses in the simulator for restores from memory

Both are in `tests/simulation/snapshot_checks.py`. This is the second reader's verdict, from the code alone.

- **A later snapshot was held unheard, on other partners.** Accepted. A held snapshot may go once a later one is held, and the excuse still needs both copies of one part to be lost. So it never covers the loss of one host or rack.
  It is a little wider than that rule, since it counts any later snapshot whose mirrors were whole, whether or not the leader had called it held.
- **An arena is kept for a second writer.** The limit is documented, but **the excuse is wider than the limit.** The documents keep that arena until the job's next commit, or until the other launch saves or ends.
  The excuse covers every later skip of that job, of saves too, once any newer writer has asked for `"held"`. So the simulator would miss an arena that is never given back. It hides no loss and no wrong answer.

**It has since been narrowed.** It ends once the job has committed a step that it began after that restore. It still outlasts the other launch, so `test_the_job_gets_that_arena_back_when` checks that launch's close and its death, and the commit too.
In 360 seeds the old condition held at 33 skips and the new one at 18, and no needless skip was reported.
