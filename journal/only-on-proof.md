# A part is deleted only on proof

**The problem.** Independent testers lost held snapshots in eight ways that had one cause: an agent turned "I cannot tell" into "dead" or "absent". Three rules replace those guesses.

1. **A part is deleted only for a failed checksum, or on the word of the store whose id it bears.** In any other case the agent lets go of it, and the files stay. What nobody takes goes after a week of the host's uptime.
2. **An agent takes only what it can commit** (`agent/claims.py`). It reads whose a part is before it locks it.
3. **A host says that it has nothing only if its search has passed over nothing of that launch** (`agent/save/search.py`). Each file is judged alone.

| Question | Chosen | Not chosen |
|---|---|---|
| What tells two stores at one path apart? | The id in the store's marker, which each part and register now bears. | The folder's name is fixed before the store exists. A mount's source differs between containers. |
| Who takes other runs' parts from a shared disk? | A service agent, any agent of a store of servers, and a job's agent once the run's record shows the launch to be void. | With any agent, a neighbour in another network locked the parts and deposed the run's leader. With none, a job that restarts elsewhere would leave its shares for a week. |
| How is the week counted? | Each sweep adds the uptime since the last one to a tally in the part. | The lesser of the calendar's age and the uptime fails on any host that has been up for a week. |
| What may a leader do that only an invitation has named? | Have parts sealed, mirrored and uploaded (`agent/hearsay.py`). | Comparing endpoints would refuse a restart that reaches the same bucket by another. All that the leader could prove is in the record, which a copy has too. |
| What becomes of another release's parts? | They are left alone. | Reading them would need each protocol's messages for good. |

## What it costs

- The leftovers of a deleted store or an earlier release take room for a week, also in a memory folder.
- Beside a part that cannot be read, a restart waits the full minute for a host whose agent is gone.
- After a restart has uploaded for hosts whose key is refused, those keep the snapshot in memory for ten minutes, and then on their disks.
- The snapshot of a run that is never restarted is no longer committed by another run's job in a folder or a bucket.

## What is left

A copy of a store has the store's id. Mounted at the same path, it looks like a backup that was put back. A reader that may write, but is in another network than the job, can still hide the parts of the run that it reads.
