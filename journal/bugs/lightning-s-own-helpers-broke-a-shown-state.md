# Lightning's own helpers broke the state that a hook sees

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** A hook that mapped the moments with `apply_to_collection` had no effect. One that looked after `move_data_to_device` raised `TypeError`.

**Cause.** They rebuild a mapping by calling its type with the new items, and the lazy dict took those for its function.

**Fix.** That call gives a plain dict, and the lazy one has a named constructor.

**Test.** `scaled` and `moved` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** A hook that maps the states now makes or reads them.
