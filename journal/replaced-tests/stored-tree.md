# Tests that changed with the stored tree

The new rule is in [the-stored-tree.md](../the-stored-tree.md). "The oracle" is `tests/integration/torch/test_torch_oracle.py`.

| Test | What became of it |
|---|---|
| `test_a_defaultdict_that_lacks_a_saved_array_is_refused`, `test_a_counter_does_not_come_back_with_fewer_keys`, and JAX's two on a `defaultdict` | They expect just the saved keys. The refusal is still tested with no tree, and under DCP. |
| `test_a_shorter_list_or_an_empty_dict_is_filled_with_a_warning`, `test_a_shorter_tuple_is_warned_of`, `test_a_restore_says_what_has_no_place_yet` | They expect all that was saved. JAX's `None` is still warned of. |
| `test_every_rank_warns_of_what_it_has_no_place_for`, `test_a_later_rank_warns_of_a_list_that_is_shorter_than_it_was` | Their lists hold Shards, which no restore can make. |
| `test_an_object_with_an_empty_dict_or_a_shorter_list_is_refused`, `test_an_object_with_fewer_keys_is_warned_of`, `test_an_empty_dict_or_a_shorter_list_of_tensors_is_warned_of` | They save no tree, and assert as before. The oracle covers them with one. |
| `test_an_object_s_empty_list_does_not_pass_for_a_tensor` | The object gets the tensor. |
| `test_a_fresh_optimizer_s_dict_is_refused_where_it_would_restore_nothing`, `test_an_optimizer_refuses_state_that_was_saved_by_the_parameters_names` | Deleted. The oracle's `test_bare_state_dicts_resume` and `test_an_optimizer_takes_what_get_state_dict_gave` expect equal losses. |
| `test_reordered_parameters_are_refused_by_their_names_in_the_model` | Deleted with the check of `shardline_parameter_order`. Such an optimizer goes by position, as in PyTorch. **This is weaker.** |
| `test_an_optimizer_without_its_model_is_refused_if_the_model_s_parameters_have_moved`, and three tests of the search of the process | Deleted with that search, for the same reason. **This is weaker.** The refusal by `param_names` stays. |
| `test_a_restore_that_is_refused_after_it_has_read_everything_does_not_count` | Its refusal now comes from `param_names`. |
| `test_an_optimizer_with_no_names_gives_no_parameter_another_s_state`, `test_an_optimizer_with_a_flag_of_its_own_steps_after_a_rollback_to_its_start` | Both were expected to fail, and now expect what PyTorch does. |
| `test_parameters_whose_entries_are_copies_may_not_change_places` | They may, and each keeps its moments. |
| `test_a_fresh_optimizer_keeps_an_option_that_is_new`, `test_a_rollback_to_before_the_first_step_keeps_the_options_of_a_scheduler_and_the_program` | One test: saved options replace a group's, as in PyTorch, and `missing="skip"` keeps new ones. |
| `test_a_watched_optimizer_is_still_compiled_whole_and_freed` | No hook is left, so it checks only the freeing. |
| `test_a_module_s_own_dict_of_extra_state_is_filled` | It lost the case of a `set_extra_state` that does nothing, which gets no plain values in PyTorch either. **This is weaker.** |
| `test_extra_state_overwrites_no_entry_that_shares_its_dict` | Each gets its own value, where the restore was refused. |
| All of `test_extra_state_of_ranks.py` | One test with tables. On the same ranks each gets what it saved, also where five cases were expected to fail. What was saved whole comes back whole, where ranks used to divide it. |
| `test_a_state_dict_that_is_another_object_is_refused_for_that_reason` | Deleted, since its neighbour now passes, and checks the weights. |
| `test_an_older_checkpoint_s_lone_array_of_extra_state_stays_an_array` | It was expected to fail. It expects an array where the state has one, and a warning otherwise. |
| `test_keys_that_look_like_positions_are_saved_with_a_mark` | The tree replaces the mark. The values are checked as before. |
| The older case of `test_a_list_of_keyed_goes_by_key`, and `test_a_key_that_an_older_version_saved_at_two_positions_gets_its_own_position_s_value` | They asked for a guess. `test_both_older_ways_to_store_several_keyed_are_read` asks for the list that was saved. |
| `test_pipeline_stages_resume_on_any_split_in_one_read`, `test_any_change_between_two_saves_is_in_the_second` | They count only reads that are not aside, and only entries that are not the tree's. |
| `test_batch_norm_statistics_that_ddp_does_not_broadcast_need_the_option` | The name in the reason has no `module.`. |
| `test_bad_keys_are_refused` | It also locates the PyTorch state, which is where a save now finds that a scalar's name is taken. |
| `test_show_tells_how_each_tensor_is_cut` | The entries' bytes and the tree's, which `show` gives as `own_bytes`, add up to the checkpoint's. |

## The second reader's verdict

Accepted, with one test restored and one expected failure fixed. I compared each changed file with 2346c71. The last three rows are my own changes.

- The two weaker rows on optimizers follow from the rule, since PyTorch goes by position too. An optimizer beside its model still goes by name, and its tests are unchanged.
- A `set_extra_state` that does nothing still gets its tensors. `test_a_module_that_ignores_its_extra_state_still_gets_the_tensors` restores that half of the lost case.
- Of the tests in `test_extra_state_of_ranks.py`, those on ranks that fill other entries first, wait in a collective or have no process group checked an exchange that is gone. The tables have the others' forms.
- `test_an_object_may_clear_its_tensors_before_it_loads` was expected to fail. `test_an_object_may_clear_or_reorder_its_tensors_while_it_loads` has six such objects, and passes.
- The page left out `test_a_handler_cannot_save_before_the_program_s_own_load_state_dict`, which no store can pass. `test_a_save_before_the_program_s_own_load_state_dict_holds_what_was_passed` checks what is promised in its place.

A third reader has checked those last three rows. The first two keep their assertions. The third accepts any `own_bytes` that makes the sum right, which is still exact for each entry's bytes together with the tree's.
