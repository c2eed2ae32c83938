# The check of skips ended a loan before its end was durable

Seed 99005875 failed on 568b23e6. A newer writer had borrowed a job's snapshot. The catalog had the end of that pin at 20.516 s, but a voter was slow, and the write returned at 20.572 s. The job took a snapshot between the two, and skipped the next for want of an arena.

The check gives the arena back by the outcome of the first snapshot that begins after the pin's end. It took that end from the catalog. It now takes it from the moment at which a majority of the voters has stored it, since no leader may act on a change before then.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only if a snapshot begins during that one write, while the writer's loan still stands.

`test_a_writer_s_loan_lasts_until_the_voters_have_its_end` fails with the old check.

## The verdict of a second reader

**Yes as it was written, and no now.** That one write had no bound. If the nodes go down as the loan ends, the job holds one more snapshot and then skips them, although it is promised held snapshots while the nodes are down. The store really does this, and the new check excused it.

The write now prolongs a loan by at most 2 s, in which the writer's restore is still ending and all three arenas are in use. Seed 99005875 still passes. `test_a_job_holds_snapshots_if_the_nodes_go_down_as_a_writer_s_loan_ends` has the outage as an expected failure.
