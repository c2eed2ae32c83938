# A subclass of torchtitan's loader began again on other degrees

An independent tester found this.

**How it showed.** Four ranks went from tensor to pipeline parallelism at the same data-parallel size. One read the data from its beginning, while the others went on.

**Cause.** A loader with its own `state_dict` is an ordinary object, so each rank number got back what it had saved, which was another data-parallel rank's entry.

**Fix.** If the checkpoint has the loader's entry and this rank number did not save it, the loader is filled by the names in its fresh `state_dict`, as torchtitan does.

**Tests.** `test_a_loaders_subclass_keeps_its_position_when_the_ranks_change_roles`.

**Cost.** Such a restore reads the trees once more. An added entry that differs by data-parallel rank needs that rank in its name, as with torchtitan's own checkpoints.
