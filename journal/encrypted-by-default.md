# Encrypted by default

**Problem.** Weights crossed the network in clear text unless an operator made certificates. With them, [TLS ran on top of the tags](tls-on-threads.md), needed the system's `libssl.so.3`, and cost 44% of a restore's rate.
