# A restore wrote a module's extra state over another saved entry

A tester of the clients found this. Commit 9c4015d did not have it.

**How it showed.** A fresh module held the program's `config` as its extra state, and the state had that dict too. The two had been saved with different values, and `config` came back with the module's.

**Cause.** Extra state is restored through a stand-in, so the check for one dict under two names never saw the module's dict. That was then [filled in place](own-dict-of-extra-state-is-half-filled.md).

**Fix.** The check also gets those dicts and lists within extra state that the rest of the state shares. It passes over entries that were skipped as missing, which it used to take for None.

**Test.** `test_extra_state_overwrites_no_entry_that_shares_its_dict` in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Cost.** Such a restore is refused until the module gets a copy of the dict, as on 9c4015d.
