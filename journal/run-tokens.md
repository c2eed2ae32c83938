# A token for some runs

All jobs had one token, so any team could read or fence another's run, or pose as one of its hosts.

| Design | Why not |
|---|---|
| An HMAC of the pattern, as the handshake's secret | Leaders and nodes could derive it, but agents could not. An evaluator's agent could then not read a snapshot from the trainer's. |
| A signed token that the client shows | It would be shown to other teams' agents, which could use it. |
| A key and a grant in every job token | Each connection of each job would pay for a signature, thousands at once after a change of leader. All tokens would have to be made again. |
| **A key and a grant only in run tokens** | Chosen. The others were ruled out on paper. |

Grants are signed with a key that is derived from the job token, so that token stays as it was, and can grant itself all runs when it calls an agent with a run token.
A connection and one request took 1.58 to 1.89 ms with a run token, against 1.24 to 1.49 ms with the job token. Those are three alternating medians of 200, on two cores of a busy machine.

## What checking a request's own run would have missed

- **A warm cache found parts by their seal alone.** A request could name its own run and another run's seal. The cache now looks only within the run.
- **Requests name further runs deep inside,** as the source of an archive's round, and a server acts on those with its own token. So the check walks the request's types, and needs no list of fields.
- **A reader could pose as a host of another read-only launch,** such as the one through which a branch loads its parent, and feed it bytes. So a reader's launches end in a mark of its scope, which needs nothing in the record.
- **A standby relays with the job token.** It now passes its client's scope along, and the leader applies both.

Tokens cannot be revoked one by one, and set no quota. Both need state that agents and nodes would have to learn.
