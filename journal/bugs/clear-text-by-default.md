# Checkpoints cross the network in clear text by default

This is open. Checkpoints cross the network in clear text unless you set `SHARDLINE_TLS`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** A proxy in front of the nodes saw a tensor's bytes.

**Cause.** TLS is off until an operator supplies certificates. Agents of a folder or a bucket also [listen beyond loopback](a-job-on-one-host-listens-on-the-network.md) by default.

**Test.** `test_by_default_a_checkpoint_does_not_cross_the_network_in_clear_text` in `tests/integration/security/test_default_exposure.py`, as a strict expected failure.
