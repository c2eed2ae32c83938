# Lightning's hooks got no weights

An independent tester found this.

**How it showed.** A module that used `checkpoint["state_dict"]` in a hook got `KeyError`, and a pruned run did not fit a plain model.

**Cause.** That entry was empty, and the model was saved and filled apart from it.

**Fix.** Hooks get the real entries, and what they leave is saved or loaded. See [the design](../keeping-lightning-s-contract.md).

**Test.** `hooks_change_what_is_saved_and_loaded` and `a_pruned_run_loads_into_a_plain_model` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Under DDP a load holds copies of the weights on the host.
