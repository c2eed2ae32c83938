# An empty list passed over a saved array in silence

This covers `empty_list_skips_a_tensor`, which the review of 9c4015d found.

**How it showed.** A state that began with `losses = []`, and had an array there when it was saved, came back with `[]`.

**Cause.** An empty list also means that a rank holds no box of a tensor, so the restore accepted it and said nothing.

**Fix.** The restore warns of it, as it does of a list that is shorter than it was. It cannot refuse, since a rank may really hold no box.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** A rank that gives `[]` for no boxes logs one warning too.
