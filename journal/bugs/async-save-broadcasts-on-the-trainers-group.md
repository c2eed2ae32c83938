# `async_save` broadcast on the trainer's process group

**How it showed.** The review of 9c4015d called `dcp.async_save` with a group of its own and `use_collectives=False`. All ranks hung.

**Cause.** The writer drew its launch with a broadcast on the default group, from DCP's thread, while the trainer used that group.

**Fix.** The broadcast goes over the save's own group, on which DCP makes a barrier anyway. DCP does not pass that group to a writer, so the writer finds it in DCP's calling frames. That also mends a save by a subgroup, and one with `no_dist`. The default group's key-value store would not do, since it can outlive a restart and knows no subgroup.

**Test.** `test_a_save_without_collectives_uses_only_the_group_that_it_was_given` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** The writer depends on DCP's private `_DistWrapper`. If it finds none, it uses the default group as before.
