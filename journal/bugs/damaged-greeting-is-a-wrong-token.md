# A damaged greeting was taken for a wrong token

**How it showed.** A proxy changed one bit of a coordinator's greeting. A job with the right token and release then died of `AuthenticationError` or `VersionError`, though it survives damage to any later message. A tester of the core found it.

**The cause.** The handshake had no checksum, and those two errors are never tried again.

**The fix.** Each greeting ends with a CRC-32, and the client's covers its proof too. A wrong proof from a server counts as a refusal only if it is all zeros, as refusals are. Anything else ends the connection, and the call is tried again.

**The test** is `test_a_damaged_handshake_is_not_taken_for_another_token_or_release`, which changes each byte of the handshake in each direction. The test of a replayed proof now makes its proof with the handshake's own function, and asserts the same.

**What it costs.** It is part of protocol 10. Each side's nonce has 88 bits in place of 120, so that the greeting keeps its size and older releases still read its version.
