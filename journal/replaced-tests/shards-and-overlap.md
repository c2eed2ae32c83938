# Replaced tests: the places of shards, and overlapped saves

Paths are under `tests/integration/torch/`.

## Places

| Test | What took its place | Why |
|---|---|---|
| `test_torch_state.py::test_boxes_are_where_torch_puts_them` | `test_places.py::test_random_meshes_and_placements[distributed-0]` | It called a function that is gone. The new one cuts real tensors of up to three dimensions, and allows no refusal. |
| `test_torch_resuming.py::test_a_strided_tensor_is_placed_as_it_was_cut_or_is_refused` | The same with `under_fsdp`, and `test_where_a_shape_fits_two_meanings_only_fsdp_s_own_tensors_are_placed` | It told the code whether FSDP had cut the tensor. The new ones run `fully_shard`, and allow no refusal of its tensors. |
| `test_torch_resuming.py::test_a_tensor_is_known_to_be_laid_out_by_fsdp` | `test_copies_of_a_fused_weight_are_placed_while_its_module_lives` | It asked a private function. The new one checks the rows of a copy, also after `gc.freeze()`. |
