# A verb that was late in the network undid what had happened since

**How it showed.** The tester who checks the promises ran `shardline rewind` through a TCP forwarder, and cut its link just after the handshake. The verb exited with 3, was asked again from another machine, and the job restarted and held two snapshots. When the link healed, the forwarder delivered the first request. That fenced the job and discarded its snapshots. In the same way a late `keep --undo` released a step that a later `keep` had confirmed, and retention deleted it. That breaks P85.

**Cause.** Nothing tied a request to a moment. The leader dropped one whose client had hung up only if it had waited long at the leader itself.

**Fix.** A client fetches a ticket from the leader before each try of `rewind`, `keep`, `rm`, `drain` or `maintenance`. Under the record's lock, the leader refuses a change if one with a later ticket has been tried on the same run, or on the store, and refuses all tickets of earlier terms. A client that still waits then tries again with a new ticket. A verb that got no answer and was never asked again may still take effect late, as its exit code says.

**Test.** `tests/simulation/cases/test_late_verbs.py`.

**Cost.** Each of these verbs makes one more request, which needs no catalog and no node.
