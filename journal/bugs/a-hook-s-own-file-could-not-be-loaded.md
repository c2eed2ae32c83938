# A file that a hook made of the optimizers' states could not be loaded

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** `torch.load` refused by default what a hook had written with `torch.save`.

**Cause.** The lazy dict was pickled as a call of `dict`.

**Fix.** It is pickled as an `OrderedDict`, which torch allows.

**Test.** `write_aside` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** None.
