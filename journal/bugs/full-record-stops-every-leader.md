# A record that outgrew etcd's limit deposed every leader

**How it showed.** The review of 9c4015d found this three times: `full_record_stops_every_leader`, `keeping_all_steps_deposes_the_leader` and `large_record_deposes_every_leader`. Once a run's record had about 787 kB, each of its saves ended term after term until its deadline, and no log said why. About 6,500 kept steps did that, and so did 254 restarts whose saves had warnings.

**Cause.** The leader took etcd's refusal for a write in doubt. And each launch that owned a checkpoint kept the full texts of its outcomes.

**Fix.** The catalog raises `TooLargeError`, which ends no term unless an earlier try of that write got no answer. The change is refused with the remedy, so a save fails at once. A commit holds the run twice and meets the limit first, which leaves joins, pins and `rm` as much room again. A launch that joins drops the warnings of older launches that are fenced or idle, and shortens their reasons, but for the last four. `status` warns from 60% of the bound.

**Test.** `tests/simulation/cases/test_large_records.py`, `tests/unit/test_record_size.py`, and `tests/contract/test_catalog.py` for the words in which a real etcd refuses.

**Cost.** A host that asks about a save only after five more launches have joined gets its outcome without the warnings.

## A year of commits

The bound itself was then still one write of etcd, or 90 days of a commit every 20 minutes. Now a run's record of more than 256 KiB is cut into pieces that are named by their hashes (`records/pieces.py`), and its key holds their list. That key's write is still the commit point, and is the only one that deletes pieces. The cuts follow the content, so the two bodies of a commit share their pieces, and a change writes few. If etcd refuses a write as too large, the leader halves its pieces. A record with a missing or damaged piece counts as lost, and `recover` takes it from the nodes.

The nodes' copies are not split, so witnesses, recovery and deletion work as before. Since each node gets every version whole, a commit's write keeps a bound, now of 16 MiB.

**Test.** `test_a_run_can_keep_a_year_of_commits` and the cases after it, scaled down. `tests/contract/test_stored_records.py` has the true size on a real etcd: with 26,280 checkpoints a commit's first write has 7.0 MB, of which etcd gets 0.25 MB. No test runs a whole store with that many checkpoints.

**Cost.** Records have format 4. A new leader reads the catalog with one more request. A save of such a run sends about 14 MB to each node, by arithmetic.

**Checks that were replaced.** Two cases met the bound by lowering etcd's limit, which a run now outgrows. They lower the record's own bound to the same size, with the same assertions. The first also runs with etcd's limit as before, and pieces that may not be small enough for it. The auditor joins a record's pieces before it checks the record.
