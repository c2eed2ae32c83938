# A `rewind` that had given up was carried out later

**How it showed.** A tester of the operator's tools ran `rewind` during a stuck commit. It exited with 3 after 10 s. When the disks were mended, the leader rewound the run, and fenced the live job. `keep --undo` and `rm` could wait in the same way.

**Cause.** A verb waited in the leader without a limit, for the stuck commit or for the run's lock, and nothing asked whether its caller was still there.

**Fix.** Each try of a change says how long its caller waits for it, and its ticket says when the leader issued it. The leader begins no change after that time, whatever it has waited for. That needs only its own clock, and also covers a caller that is cut off or relayed. A verb that a stuck commit blocks gets that answer at once, and its command asks again until its timeout.

**Test.** `tests/simulation/cases/test_abandoned_verbs.py`.

**Cost.** `Ticket` and `Change` each have a new field. A change that has begun in time is still finished, so exit code 3 still means that it may have happened.
