# With TLS, 80 kB from a stranger took 1.25 GiB

**How it showed.** The review of 9c4015d found it. 8,000 connections each sent the first ten bytes of a ClientHello.

**Cause.** OpenSSL takes memory for the size that a message of the handshake claims.

**Fix.** A ClientHello that does not end with its record ends the connection, whether it is the first or follows a retry. A chain of certificates may
have 32 KiB, and not 100. A stranger who goes on with the handshake still holds its ordinary buffers.

**Test.** `tests/integration/security/test_floods.py::test_a_client_hello_that_claims_more_than_its_record_ends_the_connection`. The limit on a chain
has no test.

**Cost.** A longer chain is refused.
