# Checkpoints cross the network in clear text by default

This is fixed: [links are encrypted by default](../encrypted-by-default.md). Checkpoints crossed the network in clear text unless you set `SHARDLINE_TLS`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** A proxy in front of the nodes saw a tensor's bytes.

**Cause.** TLS was off until an operator supplied certificates. Agents of a folder or a bucket also [listen beyond loopback](a-job-on-one-host-listens-on-the-network.md) by default.

**Test.** `tests/integration/security/test_default_exposure.py`.
