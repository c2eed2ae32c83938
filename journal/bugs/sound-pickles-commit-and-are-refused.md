# Sound pickles were committed, and then refused at the restore

The checks against hostile pickles caused this, and their authors listed it as a cost. Commit 9c4015d restored all of these. **A part of it is open.**

**How it showed.** Transformer Engine's extra state with a class that is not on the list was saved all along, and refused at the restart. So was a torchtitan loader's state that came to have over 2,000 objects in a circle, or to repeat one list very often.
`import` called a folder "damaged" if a value had one large array hundreds of times.

**Cause.** Extra state was checked only at the restore. A loader's state was checked at a save only if it asked for a new name.

**Fix.** The PyTorch and Megatron checkpointers and `StorageWriter` read such extra state as a restore would, and refuse it by name. Every save measures the shape of a loader's state. `import` gives the true reason, and says how to leave the value out.

Two checks were later made more exact. A path can pass only once through each tree of objects that have one holder, so a parent with thousands of children that point back is no deep nest. And a pickle with NumPy's objects passes if pickling what the safe constructors have built gives the very same bytes.

**Still open.** These fail loudly, and each limit is what stops a hostile pickle of the same shape.
- A checkpoint that an earlier version wrote may have such a pickle. A class comes back once it is given to `add_safe_globals`. NumPy's objects beside tensors, or from another release of NumPy, come back only if the restore gets the module itself and that is not Transformer Engine's. A loader's circle of over 2,000 objects that each have several holders does not come back.
- Raw bytes of extra state that happen to look like a dangerous pickle are still saved, and refused unless the restore gets the module itself. To refuse them at the save would stop a job at random.
- A loader's state that grows past its allowance with no new name, as a `Counter` of one large array does, is refused only at the restore. To build the state at every save would run the program's own constructors each time.
- `import` refuses a value that would take over 256 MiB and 256 times the folder's size.
  A stored value has an object's bytes once for each place that holds it, so without that limit a small folder could fill any memory. The fix is a new kind of item in `format/values.py`, which refers to an earlier array. Old readers cannot do without it, so it raises `FORMAT_VERSION`.
  `to_plain`, `from_plain` and the comparison of ranks' values would all have to keep the sharing, and a restore would give one array in many places, where it now gives copies. This was not built, since the refusal is loud and loses nothing.

**Tests.** The last four in `tests/integration/security/test_extra_state.py`, `test_sound_pickles.py` beside it, `test_extra_state_that_a_load_would_refuse_is_not_saved` in `tests/trainers/test_megatron.py`, and the last in `test_torchtitan_loader.py`.
The older tests of hostile extra state saved it with the engine imported, which is now refused. They now hide the engine during that save, so they still test the restore, with the same assertions.

**Cost.** A save of a `state_dict()`, or through `StorageWriter`, cannot see whose extra state a pickle is. It refuses what a restore of the same form would refuse, though a restore that got the module itself might accept it. In a process with Transformer Engine, each save unpickles each layer's extra state, which takes about 0.5 ms for the stand-in's. A loader's state takes 0.1 to 0.4 ms more for each thousand items.

## The verdict of a second reader

Both of the more exact checks had a gap, and both gaps are closed. By reading, neither let a pickle run code.

- **Depth.** A path can also begin within a tree, leave it, and come back through its root into another branch. A path of 3,800 lists passed the limit of 2,000. The bound now adds a second branch of one tree.
- **NumPy.** Equal bytes do show that NumPy gets only what it would write itself. But pickling again was outside the allowance, and Python writes a number out each time that it is named, so 110 kB became 500 MB. `pickle_again` now charges for what it writes. torchtitan's loader had the same gap, and uses it too.

The tests are `test_so_is_a_path_that_begins_in_one_circle_and_goes_on_in_another` and `test_a_large_number_that_is_named_often_is_not_written_out_each_time`. Both fail without the fixes. A pickle of protocol 2 or 3 with NumPy's objects is now written twice.
