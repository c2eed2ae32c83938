# A planner's transform of plain values was passed over

An independent tester found this.

**How it showed.** A planner compressed values in `transform_object`. The save committed, and the program's own load failed to decompress them. A transform with no partner was dropped in silence.

**Cause.** The writer called `lookup_object` to avoid a pickle, while the reader did call `load_bytes`.

**Fix.** If the planner has its own `resolve_data` or `transform_object`, the writer calls that and stores the value in the resulting archive. Any other encoding is refused at the save. Storing such bytes and handing them to `load_bytes` would let a checkpoint run code, since DCP unpickles them.

**Tests.** `test_a_planner_s_transform_is_honoured_or_refused`.

**Cost.** A planner with an encoding of its own must wrap its bytes with `torch.save`.
