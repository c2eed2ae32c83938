# Moments that a Lightning hook had compressed could not resume

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** A save hook cast the moments to bfloat16. Every save succeeded, and the resumed job's first step raised for their dtype.

**Cause.** The load took back torch's cast, on which the hook relied.

**Fix.** Moments that a hook has made get torch's plain load, as with files. Those that come from the store untouched keep their dtype.

**Test.** `compress_the_moments` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** None.
