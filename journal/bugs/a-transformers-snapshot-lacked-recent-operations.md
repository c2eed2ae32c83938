# A Transformers snapshot lacked the operations since the last log

An independent tester found this by comparing a resumed job with an unbroken one.

**How it showed.** After a resume from a snapshot, `total_flos` came out 70% short. Saves were right.

**Cause.** Each rank counts operations in `current_flos`, and a log or a save adds them to the total. A snapshot saved only the total.

**Fix.** Each rank saves its own count beside its generators. On another world size, rank 0 gets their sum. Adding them up at each snapshot would have taken a collective.

**Test.** `tests/trainers/test_transformers_counts.py`.

**Cost.** There is none. An earlier release's snapshot still lacks them.
