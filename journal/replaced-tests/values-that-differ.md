# Tests that expected a guess about a rank's role

A value that differs now [goes to its own rank or group, or is refused](../values-that-differ.md).

| Test | What became of it |
|---|---|
| The seven expected failures in `test_mistaken_schedules.py` | They allowed the right value or a refusal. Each now passes and demands one of the two. |
| `test_fewer_replicas_get_the_value_on_which_their_stage_agreed`, `test_any_object_follows_the_layers_only_if_several_ranks_with_those_agreed` | An object of the program's own class must be refused on another world size. The first also demands the right scheduler. |
| `test_a_moved_stage_gets_its_own_scheduler` | A scheduler that is restored alone must be refused. It has two more cases. |
| `test_a_stage_keeps_its_values_though_it_reads_a_module_that_only_another_saved`, `test_an_object_of_any_class_keeps_its_values_beside_a_module_that_only_another_stage_saved` | The rank must be refused without `may_differ`, and get its own value with it. |
| `test_stages_that_have_changed_ranks_do_not_keep_the_rank_s_schedule` | Both stages must be refused, since no optimizer was saved. |
| `test_a_scheduler_does_not_come_back_without_an_attribute_that_only_its_stage_saved` | Deleted. `test_a_scheduler_does_not_lose_an_attribute_that_only_its_stage_saved` has that case. |
| `test_a_stage_keeps_its_values_though_it_reads_a_tensor_that_only_another_saved`, `test_another_world_size_gets_one_rank_s_value_only_if_it_asks_for_that_or_only_reads` | Now `test_a_value_that_differs_goes_to_another_rank_only_if_may_differ_names_it`, within objects and outside. A reader must be refused too. |
| `test_lists_that_may_be_another_stage_s_are_not_fitted_to_another_number_of_groups` | Its two refusals are now the rates of an unbroken job. |
| `test_differing_copies_taken_whole_give_a_warning`, Megatron's `test_what_is_not_sharded_and_differs_by_rank_is_never_lost_in_silence` | The save must fail. Under Megatron a key that only one rank has must come back. |
| `test_a_list_that_is_empty_on_one_rank_is_warned_of` | The plain Checkpointer's save must fail, and under PyTorch each rank must get its own list. |
| `test_a_snapshot_whose_copies_differ_fails_and_displaces_no_sound_one` | Its seed, which differs by rank, is now named in `may_differ`. The checks are the same. |
| `test_a_plain_value_comes_back_to_its_rank_or_the_save_fails` | Deleted, since the test above demands the failure. |
| `test_every_rank_with_a_different_copy_is_named_though_its_host_s_bundle_was_not_planned` | It demands the same words of the warning and of the failure. |

**Can a history that breaks a promise pass a new check and fail the old one?** No. Each new check demands the value that the rank's stage saved, or an error that says the values differed. None accepts another value. A refusal now passes where some old checks demanded a value, and that is the rule's stated cost.

## Expected failures that became comparisons

These demanded more than [PyTorch's own files give](../as-with-pytorch-s-files.md), and never passed. Their controls still pass, here or in the tests that they were modelled on.

| Test | What takes its place |
|---|---|
| The four tests of a constant or a teacher in `test_own_loading.py` | The object must get the saved values, and the constant must end as it does under DCP. Three cases that failed now leave it alone. |
| `test_a_count_of_a_rank_s_rows_repeats_none_on_another_world_size`, `test_dcp_drops_no_copy_that_differs` | The two tests of `test_as_with_dcp.py`. |
| `test_a_loader_goes_on_at_its_row_when_replicas_become_tensor_parallel` without the note | `test_a_loader_that_was_saved_without_its_number_of_replicas_goes_on_as_with_dcp`. |
| `test_reordered_parameters_of_an_optimizer_without_its_model_do_not_swap_their_state` | `test_parameters_that_nothing_names_get_their_state_by_position_as_in_pytorch`. |
| `test_a_bit_that_flips_in_shared_memory_is_not_committed` | Nothing, since [faulty memory is outside the fault model](../what-sound-memory-must-cover.md). |

No history passes these and fails an old check that passed.
