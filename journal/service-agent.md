# Giving a host back to its service agent

## The problem

Under Slurm or Kubernetes the agent must be a service, since the scheduler kills all that a job has started. Killing the service's agent once during
a job showed that this did not last. The workers reconnect within milliseconds and the unit restarts after a second, so they always started their own
agent first. The service then failed at every restart, nothing was logged for the job, and the job's end would have killed its last upload. Writing the
coordinators in another order had the same effect from the start.

## Options

Only the last was built. The others were reasoned about, and there are no measurements.

| Option | Why not |
|---|---|
| Workers that have had the service wait for it, and never start an agent. | If it stays down, the job gets no checkpoints, which is worse than losing the last one. It is the user's choice: `SHARDLINE_REQUIRE_SERVICE`. |
| The service kills the other agent, and the workers repeat themselves. | Workers that have died cannot repeat their save, and the upload is lost. |
| Workers move one by one, each when it is idle. | The old agent tells the leader that they have left, which fails saves. Two agents may also each hold part of one save. |
| The old agent exits between two saves. | A worker that saves into the dead socket, and dies before it has reconnected, loses a save that it was promised. |
| **The old agent passes the open sockets, between two saves.** | Chosen. What a worker sends waits in its socket for whichever agent reads next, and all workers of a launch move together. |

The service listens at a second address from its start. Any other agent looks there once a second, and hands over only to a service that
answers. That address has a digest for each thing that worker and agent must share, so a worker can read in `/proc/net/unix` which one differs.

## What it costs

The service has no warm copy until the next save. A launch that always has a save or a restore open on the host is never handed over. An agent
checks in the instant after it has sent a verdict, before it reads the next save, so saving back to back does not count as that.

## Unexpected exceptions

Agents and servers caught only our own errors, so a host without ISA-L logged an `ImportError` and its save waited out the deadline. Every place that
answers someone now turns any exception into an `InternalError`. That alone would have been unsafe in the leader: an exception after the catalog
had taken a commit would have led to an abort that overwrote it. So any exception while a record is written or witnessed ends the term.
