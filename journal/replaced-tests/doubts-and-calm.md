# Three checks that denser storms showed to be wrong

No bound, timing or seed has changed. Each case fails with the check as it was.

| Check | What was wrong | What it is now | Case |
|---|---|---|---|
| serving | A clone's node that a leader hears at its start stops the store until `recover`. With one empty voter of three, [that takes `--force`](../../docs/limits.md#voters). The operator never forced a recovery for a clone, except by chance. | The operator forces it if the leader has said that its catalog is lost, and the disks have too few records for a plain recovery. A clone that has stopped nothing is still no cause. | `test_a_clone_beside_an_empty_voter_takes_force_only_if_it_has_stopped_the_store` |
| false catalog loss | The excuse "lost catalog" ended at the next write if no node knew more yet. But a leader that had not noticed the rollback then sent the nodes a write that the catalog had lost. | The excuse lasts while the catalog lacks a write of its own last term or a later one. A new term ends it, as before. | `test_a_catalog_stays_lost_while_a_write_that_it_has_lost_is_on_its_way_to_the_nodes` |
| calm | A leader records a launch's end a minute after its hosts have vanished. Three of those in the idle ten seconds counted as a fight. | One write is allowed for each launch that ends in that time. | `test_a_store_is_calm_though_it_records_the_ends_of_vanished_launches` |

**Second reading.** A reader who did not write the changes accepts all three, by reading. Each excuses one more case, which the documents allow, and the first and the last have a case for the other side too.
The second is the widest: after a real rollback, the checker now excuses "lost" for the rest of that term, even if no node ever gets the lost write. The promises allow that error after any rollback, and a catalog that lacks nothing is judged as before.
