# Tests that pinned a clone for each save, and replicas that were read twice

| Test | It asserted | It asserts now |
|---|---|---|
| `test_the_replay_of_a_graph_during_the_copy_changes_nothing_in_the_save` | Two clones were made on the trainer's stream, and were freed after the save. | Two kernels fill the clone on the trainer's stream. `test_one_clone_is_kept_until_the_close_and_needs_room_only_once` checks that there is one clone, that `close` frees it, and that it keeps none of the trainer's tensors alive. |
| `test_a_clone_is_made_only_if_the_step_s_peak_leaves_room` (needs CUDA, and has never run) | The clone was freed after each save. | The same memory is taken after the first and the second save, and none once the peak leaves no room. |
| `test_replicas_are_checked_in_page_locked_memory_that_is_used_again` | More than all bytes crossed to the host at each save. | With no hash on the device, exactly all of them do. |
| `test_a_process_reads_a_replica_once`, and `test_a_job_killed_during_a_save_resumes_on_either_layout` | A JAX process read 4/3 to 2 times its replica. | It reads it once, within the same 5%. |
| `test_a_box_that_several_devices_hold_is_given_once` | The offsets and replicas of the Shards that `adapt` returned. | The same, of the boxes that it returns in their place. |

The stand-in for CUDA now also has page-locked tensors and the kernel that hashes. A copy within the device runs at once unless something is queued before it, as a kernel in the stand-in always did.

A second reader found the counts of bytes stricter. The clone's memory now stays taken between saves, which the old tests forbade, so that is a change of behaviour and its cost.
