# A branch's restart applied its `rename` again

An independent tester found the first case. The second was known from [the first fix](../a-branch-s-rename.md).

**How it showed.** A branch took its network out of a wrapper with `{"model.model": "model"}`, and the network's body was called `.model` too. Each restart returned the branch's step with a random body. A distillation with `{"model": "teacher"}` that never saved its teacher got the student in the teacher. And a key that moved away an entry which the branch did not save made the restart raise.

**Cause.** The restore guessed from the checkpoint's names whether they had been renamed already.

**Fix.** Every save of a branch has a hidden value with the pairs of names that its job has restored with, and a restore leaves out exactly those. For a function they are the pairs that it gave, without the ends that both names share. A function must also still give the state some further name, since it may move names that the parent lacked.

**Test.** `tests/integration/torch/test_restarted_branches.py`.

**Cost.** A branch's save has one more small value, and its restore with `rename` one more small read. A checkpoint of an earlier release is still judged by its names, so the first two cases remain for it. A new pair is now applied once even if the checkpoint has its new name. A branch cannot make its student the next teacher with a pair that it has used, so start another branch for that.
