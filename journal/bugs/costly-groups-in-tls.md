# A stranger could choose a costly group for TLS

**How it showed.** The review of 9c4015d suspected it. A client chooses the group of the key exchange before it shows a certificate, and the server computes on its event loop. OpenSSL's defaults include finite-field groups of up to 8,192 bits.
The test machine's configuration turns those off, and was left as it is, so their cost was never measured. A server there did take P-521.

**Cause.** `Context` in `native/openssl.py` named no groups.

**Fix.** It names X25519 and P-256. A member's gate, and its peer port while it waits, use Python's `ssl`, and take only P-256.

**Test.** `test_a_stranger_cannot_choose_a_costly_group` and the test after it, in `tests/integration/security/test_tls.py`. They show with P-521 that a group outside that list is refused.

**Cost.** This list takes the place of the system's, so a system's preference for a larger or a post-quantum group is not followed.
