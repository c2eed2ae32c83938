# A branch that is started again

## The problem

An independent tester began a second stage with `start_from`, `rename={"model": "model.policy"}` and `missing="skip"`. The manual said that such a script can stay as it is. Its restart renamed the branch's own checkpoint again, found none of its names, skipped them all and returned the step. Three commits later, retention had taken the branch's work.

A distillation was worse, since nothing was missing from its teacher. With `{"model": "teacher"}`, a restart put the student into the teacher.

## The options

I reasoned about these, and at first built only the last.

| Option | Why not |
|---|---|
| Apply all five options only to the parent | It stops a standing `cast=True`, a reader that renames `ema`, and a branch that changes its model later. |
| Try without the rename, and again with it | Ranks would differ in how often they try, and an adapter's restore can use collectives. |
| Rename a saved name only to one that the state wants | A fresh optimizer or an empty list does not show the names that it wants. |
| Store the rename in the checkpoint | A function cannot be stored. We came back to this, as the last section says. |
| Leave out what the branch's own checkpoint shows to be done | We built this first. It remains for older checkpoints, and as a second test for a function. |

A dict is judged key by key, so a script can keep its old keys and gain a new one. A key is done if the checkpoint has its new name. That missed a key which only moves a name out of the way, as for a fresh head, and a second tester lost such a head at every restart. So a key is also left out if the state asks for its old name and not for its new one. A function does not show its new names, and the parent's step may be gone. So it is done if the checkpoint has some of the state's names, and the function would give the state no further one.

The state's arrays alone missed a fresh optimizer and a counter that were put aside, so all its names count. An object other than a module counts as wanting every name below its own. The price is that a branch cannot drop a part of its own checkpoint in this way, since that call is the same as a restart. It can leave the part out of the restore.

The second rule is a net under the first: a rank that asks for tensors, and would skip them all, raises. It holds for `restore` and `follow`. It does not hold for an adapter's own fills, since Lightning's `strict_loading=False` accepts a file with no matching key.

## Storing it after all

Judging by names failed twice more. If names nest, as with `{"model.model": "model"}`, the branch's checkpoint looks as if it had not been renamed. And a distillation that never saves its teacher makes the same call as one that turns the last student into the next teacher. So [a branch's checkpoints now store the pairs](bugs/a-branch-renamed-twice.md), and a dict is judged by names only for a checkpoint that has none.

One older test skipped the only tensor of its state to see that the value stays. It now has a second tensor, and asserts the same. Another restored only a new array, and now expects the error.
