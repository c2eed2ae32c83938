# Lightning's hooks saw no optimizer states

This was a known issue.

**How it showed.** `optimizer_states` had an empty dict for each optimizer, so a hook raised if it read a rate, or set a new one at a resume.

**Cause.** A step has the optimizers apart from the rest of the checkpoint. They are saved and filled in place, and under DDP they do not exist yet when the load hook runs.

**Fix.** `lightning/optimizer_states.py` gives the hooks a dict that fills itself at its first use, so other jobs pay nothing. A hook may look on one rank only, so that takes no collective. A save hook gets the optimizer's `state_dict()`, and a load hook the whole state, which the rank reads through a launch of its own.

To show a state and ignore what the hook does to it would have turned an error into a wrong result. So a save stores what the hook has changed, and a resume loads a changed state on top of the one that it has filled.

**Test.** `tests/trainers/test_lightning_optimizer_hooks.py`, beside Lightning's own files.

**Cost.** A rank whose load hook looks reads the optimizer's state twice. Moments that a save hook changes are stored by every rank, as one plain value. Where a hook has only a rank's part, a change that cannot be stored fails the save. Under `ShardlineStrategy` the load hook still sees empty states, since the optimizers have been filled by then.
