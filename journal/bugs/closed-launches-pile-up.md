# Each change of leader left closed launches in the run's record

**How it showed.** [The soak on etcd](etcd-soak-does-not-level-off.md) failed, with records that grew from 11.8 to 13.2 kB. The developer of the checks ran it again and dumped the catalog after every fourth save.
The run's record had up to 89 launches where 65 are meant, and the same soak on SQLite, whose leader never changes, had 65 throughout.

**Cause.** Both fixes for [the forgotten evaluator](failover-forgets-an-evaluator.md) kept too much.

- In the first minute of a term, every launch that the term began with counted as active, even one that had ended. So nothing was pruned then. If leaders changed more often than once a minute, the record grew without bound.
- The leader kept a reader's end in memory until the next join. A change of leader lost that, and the reader then counted as silent. Each change left one more, up to 64.

**Fix.** A new leader spares only the launches that have not ended. A reader's end is written when its last worker has left, by the code that writes a writer's, and the list in memory is gone.

**Test.** `test_readers_that_have_closed_do_not_pile_up_while_the_leader_keeps_changing` in `tests/simulation/cases/test_remembered_launches.py`.
`tests/unit/test_silent_readers.py` now ends its readers with `set_ended`, since the argument that it used is gone. Its assertions are the same.

**Cost.** A read-only launch writes its run's record once more. No format or message has changed.

**What is left.** A launch that was killed or fenced is never seen to end. Those are pruned only in a term that lasts over a minute, as before.
