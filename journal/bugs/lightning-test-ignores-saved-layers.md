# Lightning's `test` ignored saved layers

An independent tester found this.

**How it showed.** A model that lacked a saved layer was tested, though `strict_loading` was on. With it off, a new buffer was still refused, and so was another precision.

**Cause.** The strategy had rules of its own, which were strict only in `fit`.

**Fix.** Under DDP Lightning's own code loads the weights. For a sharded model `strict_loading` decides in every stage, and dtypes are cast. See [the design](../keeping-lightning-s-contract.md).

**Test.** `strict_loading_decides` in `tests/trainers/test_lightning_loading.py`.

**Cost.** A program that tests a part of its model must turn `strict_loading` off.
