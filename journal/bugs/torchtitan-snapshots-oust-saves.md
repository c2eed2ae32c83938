# Committed snapshots retired torchtitan's saves

A developer found this while looking for the Transformers adapter's mistake elsewhere.

**How it showed.** With snapshots, the run kept fewer of the saves at `interval` than `keep_latest_k` asks for.

**Cause.** That option became `keep_last`, which also counts committed snapshots.

**Fix.** The store [spares each save until the trainer releases it](../sparing-a-trainers-steps.md).

**Test.** `test_committed_snapshots_do_not_count_towards_keep_latest_k` in `tests/trainers/test_torchtitan.py`.

**Cost.** A run with snapshots may keep twice as many steps. Rank 0 asks the store twice after each save's commit.
