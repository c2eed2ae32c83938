# Replaced tests: the places of shards, and overlapped saves

Paths are under `tests/integration/torch/`.

## Places

| Test | What took its place | Why |
|---|---|---|
| `test_torch_state.py::test_boxes_are_where_torch_puts_them` | `test_places.py::test_random_meshes_and_placements[distributed-0]` | It called a function that is gone. The new one cuts real tensors of up to three dimensions, and allows no refusal. |
| `test_torch_resuming.py::test_a_strided_tensor_is_placed_as_it_was_cut_or_is_refused` | The same with `under_fsdp`, and `test_where_a_shape_fits_two_meanings_only_fsdp_s_own_tensors_are_placed` | It told the code whether FSDP had cut the tensor. The new ones run `fully_shard`, and allow no refusal of its tensors. |
| `test_torch_resuming.py::test_a_tensor_is_known_to_be_laid_out_by_fsdp` | `test_copies_of_a_fused_weight_are_placed_while_its_module_lives` | It asked a private function. The new one checks the rows of a copy, also after `gc.freeze()`. |

## Overlap

The rule is that a save holds the state as it was at the call, or fails. Where a test asked for a failure and the save now commits, its successor checks the restored bytes.

| Test | What took its place | Why |
|---|---|---|
| `test_torch_overlap.py`, most tests, and three in `test_torch_kept.py` | The same, with tensors of 256 KiB and a write to the middle. They skip if the kernel cannot watch pages. | Small tensors, ends and views with gaps are now copied at once. `tests/unit/test_overlapped_copy.py` checks those. |
| The cases `device` and `by torch` of those tests | `test_unversioned_writes.py::test_so_is_all_where_the_kernel_cannot_watch[subclass]` and the two new tests in `test_torch_device.py` | Such a save now commits the old values. |
| `test_detached_weights_and_moments_are_not_cloned_and_are_searched_for_once`, `test_shards_and_the_optimizers_within_another_need_no_search` | `test_detached_weights_and_moments_are_left_for_the_copy`, `test_the_moments_of_the_optimizers_within_another_are_watched` | There is no search. Tests with detached weights now call `wait_before_step`. |
| `test_torch_device.py::test_the_replay_of_a_graph_during_the_copy_fails_the_save` | `..._changes_nothing_in_the_save` | The save reads a clone. |
| `test_unseen_changes.py::test_nor_where_the_kernel_cannot_watch`, `test_unversioned_writes.py::test_a_write_to_shared_memory_fails_the_save` (both expected failures) | `test_so_is_all_where_the_kernel_cannot_watch`, `test_what_cannot_be_watched_is_copied_at_once` | Such memory is copied at once. So are a private file and untouched pages. |
| `test_a_write_to_any_item_fails_the_save` | `test_a_write_fails_the_save_unless_it_is_to_an_end_that_is_copied` | Ends are copied at once. |
| `test_a_file_s_page_that_has_lost_its_mark_is_not_taken_for_written`, `tests/unit/test_clones.py` | Deleted | No file's page is watched, and there are no clones on the host. |
| `test_watching_never_waits_for_another_python_thread` | **Weaker:** under 20 turns of the other thread for 1,000 ranges, in place of none | The call now includes NumPy's arithmetic, which gives the GIL up a fixed number of times. |
| `test_torch_resuming.py::test_memory_is_not_freed_under_an_overlapped_copy` | `test_unversioned_writes.py::test_memory_that_is_freed_under_the_copy_fails_the_save_and_not_the_trainer` | Torch's methods are no longer wrapped, so five ways that had waited and committed now fail the save. The sixth had crashed. |
| `test_torch_kept.py::test_memory_that_is_freed_before_a_copy_by_torch_is_not_read` | The same, but it frees the memory during a blocking save | An overlapped call has copied it by then. |

## The second reader's verdict

Accepted, with one test restored.

- The old test of strided tensors tried every number of rows on every rank, and the random one tries 200 cases. `test_fsdp_over_tensor_parallelism_is_placed_for_every_small_number_of_rows` brings the sweep back, on `fully_shard` itself and on two meshes.
- Each overlap test that now expects a commit compares the restored bytes, so none passes for a torn save.
- A save that fails when memory is freed under it keeps the rule, but a program that relied on the wait must now call `wait_staged()`. That is an upgrade step.
- The test of the GIL has been replaced again since, and [that page](watch-without-the-gil.md) covers it.
- torchtitan's `test_a_fused_weight_that_changes_during_the_copy_fails_the_save` had been missed. Its weight was so small that it is now copied at once. I widened the model, and the assertions are the same.
