# A second Lightning save replaced the step that another path named

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

**How it showed.** A tester of the clients ran `fit`, saved `end.ckpt`, tested the best checkpoint and saved again under another path. The final weights were gone, and `end.ckpt` gave the best step's.

**Cause.** The example's strategy saves as the step `global_step`, which a load for `test` does not change.

**Fix.** The strategy remembers which step the model holds, and the versions of its parameters. Outside a running `fit`, a save whose step another path names goes to its own path, with the optimizers, unless the model still holds that step.

**Test.** Two cases of `test_another_job_finds_what_a_path_stands_for` in `tests/trainers/test_lightning.py`: a save after a load of another step, and one after a change of the weights.

**A regression.** A tester of the fix found that every save raised if the module overrode `state_dict` with no options. The versions now come from torch's own method, and a third case of that test shows it.

**Cost.** Such a save needs a folder that all hosts share. A save outside `fit` makes one more collective. A change through `.data`, or to buffers alone, is not seen, and that save still replaces the step. A move between devices may count as a change.

**Since replaced.** That gap closed when [saves got numbers of their own](../numbering-lightning-s-saves.md), which removed this fix.

**Within `fit`.** A tester of the fix found that a callback which saves averaged weights still replaced the step. A running `fit` may now replace a step only if its last save or load was of another step. One more case of the test shows it. If a callback changes the parameters between two saves at one step, even to change them back, the second goes to its path.

If no path names the step, a save after a load of the best weights commits those as the latest step, as the program has asked.
