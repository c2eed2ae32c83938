# A restart uploads for hosts whose key has expired

**The problem.** A job's key expires, it holds a snapshot, and it restarts on other hosts with a new key. The census finds the holders, but they can read no seat, write no proof and upload nothing. After five minutes the restart went on from the last commit. [A loan of the key](bugs/an-expired-key-costs-the-held-snapshot.md) had cured that only on the same hosts.

A holder lacks two things, and each has one rule.

1. **A leader invites it.** A holder that says in the census that it is in trouble gets the seat and the run's token. The record names each agent's key, so no other process at that address gets them. The holder takes the leader's word only once the storage has refused it a write, and only for the same address of the store, so that the leader of a copy cannot take its snapshot.
2. **A host of the newer job writes its segments** (`agent/relay.py`). After a refused `put`, the holder asks the leader for such a host, anew for each segment, so the upload spreads over all of them. That host fetches each piece when the bucket wants it, so it can repeat an upload and keeps no state.

All else is the usual rescue: the same seals, checksums, reports and commit.

**A leader with half a key.** If the old key may still write records, the dead job's agent stays the leader, and could write no manifest for the restart. A leader that is refused a request for a save now counts as stuck while a newer job than its own has the run open, and that job takes over as from any stuck leader. The newer job's own leader reports a refusal as before, so a job with a wrong key still gets its error.

| Option | Why not |
|---|---|
| Send the new key to the holders | It would go to whoever ran the old job, and opens more than the run. |
| Presigned URLs | Azure's SAS tokens cannot sign, and GCS needs a further right. |
| Upload through the leader | One host's link would carry the whole state: 33 minutes for 39 TB at 160 Gbit/s, which is more than the snapshot saves. |
| Have the restart save what it has restored | The step would be another save with another layout, and a reader or a crash before that would lose it. |
| Pass all requests to the storage through the restart | A revoked host could then lead the run and write its records. |

**What it costs.** The record has each agent's name. A sound job makes no further request. The loans stay, since with `SHARDLINE_PEER_PORTS=off` no agent can be called.

**What a reader of the run can do.** An invitation needs only the launch's roster, which is in the record. A host that can still read the records checks the seat against them. One that cannot has no way to tell a writer from a reader, since all that the leader knows of the old job it has from that record. So the token of such an invitation counts as unproven until the storage confirms it.

| Somebody who may only read poses as the leader | |
|---|---|
| To a host whose key works, or may still read | It is ignored. |
| Reads the snapshot | Yes. It can read the commits anyway. |
| Plants a mirror that a real rescue would commit | No. The host takes no mirror under that token. |
| Has a segment written | No. The host writes none under that token, not even with a lent key, and a restart's hosts do not know the token. |
| Has the host drop its snapshot | Yes. Before this change it was lost on other hosts in any case. |
| Has the host seal its part for a false plan, or tells a living worker a false outcome | Yes, by reading. It was not tried. |

An agent that no leader serves still drops its snapshot after ten minutes.
