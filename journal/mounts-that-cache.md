# Mounts that cache: NFS with `nocto`, and FUSE

[Numbered records](numbered-records.md) assume that a look shows the server's state, and that one host wins a name. An independent tester ran real mounts, and each assumption failed on one.

## A reader on NFS got an older step

We opened a folder to refresh it, and only after a miss. With `nocto,actimeo=600`, which is a vendor's example mount, opening refreshes nothing. A reader restored step 1 after step 2 was committed, with no warning.

**The rule:** a small object or a listing is believed only after `statx` with `AT_STATX_FORCE_SYNC` on each folder from the store's down to it. The look for the store's marker starts at `/`, since a store can be made or replaced in a cached parent.

| Option | Why not |
|---|---|
| Refuse `nocto` | It should work, and the mount is not the user's to change. |
| Refresh only before a listing and after a miss | A hit can be stale too: `origin` and the marker come back under the same name when a run or a store is made again. |
| Refresh before each read of a segment too | A segment never changes and has checksums, so only its miss is refreshed. |

A look costs one `GETATTR` for each part of the name, which is four for a record. We did not time that on a real network. NFS 3 tells a change only by the folder's times, so a server with coarse ones can still hide a change that falls in the same tick as a look, until the next.

## Two mounts of SeaweedFS both won a name

Each mount judges by its own cache whether a name is free. The store's probe asks one client, so it passed. Yet 215 of 300 races lacked a single winner, and beside fast commits 3 of 190 acknowledged calls of `keep` vanished.

**The rule:** on a FUSE type that is not known to be exclusive, each record names the mount that wrote it, by the boot's id and the device's number. Another mount may write only to take the lead, or if nobody seems to be writing. A job on several hosts is refused as it joins.

| Option | Result |
|---|---|
| A probe that races two hosts | It needs a second host at the start, and passing it proves nothing. |
| Exclusion by announcing and listing, as in the bakery algorithm | It needs fresh listings, which are what these mounts lack. |
| Claim, wait for the caches, and look again | It rests on a guessed bound, and delays each restart by that. |
| Tie the run to one host for ever | It refuses a job on one host that the scheduler moves. |
| Tell hosts by their names | Two containers on one mount are safe, and two mounts on one machine are not. |
| Vouch with a variable | An idle agent would keep refusing after the user had set it, and each host, service and shell would need it. A file in the store reaches all at once. It names the type, so it does not follow a copy onto another. |

With the rule, the same race had 422 commits, 154 refused calls of `keep` and no loss. On one mount it had 320 commits and 304 calls of `keep`, and lost none.

**What no rule can do.** A job on one host must be able to restart on another. Take two hosts that start at the same moment, on mounts that show each other's files only after an unknown delay. Until then each sees just what it would see alone, so each must go ahead. The manual states that limit.

JuiceFS and `ceph-fuse` are on the list by their design. The tester ran a job on two mounts of the first, and nobody has raced either.

**A wrong guess.** We thought that refusing the writes was all. The refused command still got 26 `DataLossError`s in 40 s. A mount that had listed a record under its temporary name went on listing it, but could not open it for a moment. A record that is listed and does not open is now a passing error.

## Hosts that do not share the folder

Each host then makes a store of its own, and finds the other ranks missing. Hosts meet only through the store, so none can know more, and a local disk is no proof, since the host may be the one that exports it. So the launch still waits for its `timeout`, and the error then says that the folder is on a local disk.
