# Where a PyTorch program gets what its own files give

Five known wrong answers were thought to be the same with PyTorch's or DCP's own files. Some of that had only been reasoned. Each now has a test that runs both, and a line in the manual. If their files got a case right, it counted as a bug.

| Case | Their files | Test |
|---|---|---|
| A constant from which a fresh object or optimizer starts is overwritten | DCP overwrites a tensor too, and `torch.load` does not. [No rule can serve both kinds of program](bugs/restore-overwrites-a-constant.md). | `test_own_loading.py` |
| On another world size, a count that all ranks saved alike comes back unchanged | DCP gives the same count. | `test_as_with_dcp.py` |
| A loader that was saved without its number of replicas resumes at the wrong row | DCP gives the same rows. | `test_resized_loaders.py` |
| Parameters that nothing names get each other's state when they are reordered | `load_state_dict` gives the same state. | `test_new_splits.py` |
| DCP's planner drops all copies of a value or a tensor but one | The backend gets the same plan, and keeps the same copy. | `test_as_with_dcp.py` |

## One was partly our bug

The comparison ran each way in which an object can hold its state. DCP fills only tensors that lie in dicts and lists, and pickles all else. So both DCP and `torch.load` leave a constant alone if the object saves it as a NumPy array, or within a tuple or another class. We overwrote those too.

Now an object with loading code of its own gets those as new values, and its own stay untouched. That takes no more memory, since it got copies already. An object that loaded nothing, and relied on its arrays being filled, must now load them. It would have lost them under DCP as well.
