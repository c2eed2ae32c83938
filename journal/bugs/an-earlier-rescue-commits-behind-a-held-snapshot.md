# A rescue of an earlier snapshot committed after the restart held its own

**Who found it.** The simulator, in seeds 95002342 and 95002591.

**How it showed.** A slow commit of step 9 was under way when the job held step 10 and died. The restart restored step 10 from memory and held step 11. Then step 9 committed. Its bytes were right, but the sixth promise lets only step 10 commit by then.

**Cause.** `note_held` closed the old launch's open save only if that was later than the restored snapshot. And any earlier one could still be opened. In the second seed one was, since the old job had lived on and freed the restored one.

**Fix.** It closes every open save but the restored snapshot's, and from then on the ledger counts no other as uncommitted.

**Test.** `tests/simulation/cases/test_earlier_rescues.py`.

**Cost.** The earlier upload is dropped, once, so the run's next commit can come up to one upload later.
