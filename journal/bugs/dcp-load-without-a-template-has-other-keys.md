# A load without a template gave other keys

An independent tester found this.

**How it showed.** The key `"0.weight"` came back as two levels, and a list of dicts as a dict. `load_state_dict(strict=False)` then loaded nothing.

**Cause.** The reader split each name at every dot.

**Fix.** Once the step is pinned, the reader nests the entries by the stored tree, as an export does. The paths in `read_metadata` still split at dots, since a listing has no tree.

**Tests.** `test_a_load_without_a_template_gives_the_saved_tree`.

**Cost.** A checkpoint with no tree now comes back flat.
