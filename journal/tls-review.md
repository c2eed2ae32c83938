# What a review of TLS on threads found

We ran the same hostile peers against Python's `ssl` and against our own calls to OpenSSL. Both refused expired,
self-signed, SHA-1 and wrong-purpose certificates, a chain without its intermediate, and one signed by a leaf. Five
faults showed, and `tests/integration/security/test_tls.py` has a test for each.

| Fault | Cause | Fix |
|---|---|---|
| A leader would have served requests whose clients had left long ago. `idle_seconds` said 0 in place of 0.5. | A read now goes on past the first record, so it met the close. OpenSSL answered with an alert, which counts as traffic. | OpenSSL takes a bare close as an ordinary end. Frames state their sizes, so a cut is still an error. |
| A payload's buffer stayed in memory until the next collection, after a mere wait for the socket. | An exception in a variable forms a cycle with its traceback. `in_thread` had such a cycle too. | Nobody keeps the exception. |
| A bad record or a `close_notify` right behind a message was missed until the timeout. | The read returned the message and kept the failure, and the socket had nothing more to show. | A failed session shuts its socket for reading, which makes it poll as readable. |
| A 1,024-bit RSA key was accepted where the system's security level is 1. | Python sets level 2 by itself. | We set at least 2. |
| 30,000 key updates held the event loop for 0.5 s. Python's `ssl` has this fault too. | OpenSSL reads on until it finds data. | Its automatic retry is off. The longest stall was then 0.02 s. |

For the missed ending we first thought of counting a failure as pending bytes. We did not build that, since `has_hung_up`
would then deny a close, which brings the first fault back.
