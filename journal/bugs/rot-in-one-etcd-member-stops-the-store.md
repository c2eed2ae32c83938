# Rot in one of three etcd members stops the whole store

**Open.** An independent tester found it on real processes. No data was lost.

**How it shows.** A bit of a run's record flips in the database of one running member, and a later leader reads from that member.

- In the value, 3 of 3 times: every call raises `CatalogLostError` until `recover`. It was still so 15 s after that member was stopped.
- In the key, 2 of 2 times: each leader ends with `UnicodeDecodeError` in `_decode_key`, again and again, and `recover` exits with 3. With only the leader restarted it struck 1 of 3 times, probably since the new one asked another member.

If the member restarted after the rot, the store held, in the one try.

**Cause,** by reading. `StoredRecords.load` in `coordinator/records/pieces.py` takes a bad checksum for a lost record. `EtcdCatalog` turns to another member only after `UnavailableError`, and takes every key for text.

**Test,** expected to fail. `test_a_flipped_bit_in_one_etcd_member_does_not_stop_the_store` in `tests/simulation/cases/test_ailing_storage.py`.
