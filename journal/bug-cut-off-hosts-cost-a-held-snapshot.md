# Hosts that were cut off cost the others a held snapshot

Found by a tester of the fixes to snapshots. In both cases no host was lost, and no restore had given one up.

- `stopping_agent_gives_up_a_held_snapshot`: one agent got SIGTERM while two other hosts were cut off for 15 s. To let it go, the leader gave the whole snapshot up.
  Now the leader only tells it not to wait, and its partner has its part. Agents that would take every copy of a held part with them wait on, for their 600 s or until a restart gives the silent hosts up.
- `partial_outage_frees_a_held_snapshot`: two of four hosts were cut off for 11 minutes. The store served the other two, so they counted their ten minutes and freed their parts.
  Now that time does not count while a held snapshot lacks hosts that do not reach the store. Those may be lost for good, and memory must stay bounded. So it counts after all once it exceeds an hour, or when a job of another run comes to the host.

An outage of some hosts that lasts for over an hour therefore still costs the snapshot. No bound can avoid that, since a host that is cut off looks like one that is lost.
**That part is open,** and a test that is expected to fail shows it for the shorter bound.

## Tests

`tests/simulation/cases/test_serving.py`. One check was replaced. `test_after_trouble.py` required that a host frees its part of a held snapshot ten minutes after the other part was lost, which is this very bug if that host returns.
It now requires the same after the hour, with the same slack, and a new test requires it after ten minutes if another run comes.

## What it costs

If both copies of a held part are lost and no job comes, the other hosts keep their memory for an hour, and not for ten minutes. If they are all told to stop, they may take their full 600 s, and not 10 s.
Protocol: `Watched` gains `is_stranded`.
