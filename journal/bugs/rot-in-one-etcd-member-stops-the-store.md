# Rot in one of three etcd members stops the whole store

An independent tester found it on real processes. No data was lost.

**How it showed.** A bit of a run's record flips in the database of one running member, and a later leader reads from that member.

- In the value, 3 of 3 times: every call raises `CatalogLostError` until `recover`. It was still so 15 s after that member was stopped.
- In the key, 2 of 2 times: each leader ends with `UnicodeDecodeError` in `_decode_key`, again and again, and `recover` exits with 3. With only the leader restarted it struck 1 of 3 times, probably since the new one asked another member.

If the member restarted after the rot, the store held, in the one try.

**Cause,** by reading. `StoredRecords.load` in `coordinator/records/pieces.py` takes a bad checksum for a lost record. `EtcdCatalog` turns to another member only after `UnavailableError`, and takes every key for text.

**Fix.** The leader gives each scan a check of an entry's name and checksum. If an entry fails it, the catalog scans the next member, and stays there. Only a record that is damaged on the last member too counts as lost. On real processes, the store then served after a flip in the key and after one in the value.

**Cost.** A leader decodes each record's head once more as it begins. The rotten entry stays on its member until the record is next written.

**Test.** `test_a_flipped_bit_in_one_etcd_member_does_not_stop_the_store` in `tests/simulation/cases/test_ailing_storage.py`.
