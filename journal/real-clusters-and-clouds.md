# What real clusters and clouds do

All our tests ran on ext4 and MinIO, on one machine. An independent tester listed what the code assumed beyond that, and imitated each difference. [Mounts that cache](mounts-that-cache.md) has the two wrong answers. This page has the outages and the costs.

## A service agent that locked every job out

A worker and its agent derive their token from a key in `/dev/shm` and from the folder's identity. The agent does so once, so any change of either lasted until the service was restarted.

**An epilog empties `/dev/shm`.** A process that finds no key now calls the user's agents that have one, and they put it back before they hang up.

| Option | Why not |
|---|---|
| The agent polls, and puts the key back | The next job can come first, and make a key of its own. |
| Set `SHARDLINE_AGENT_TOKEN` in the examples | It helps only those who copy them, and puts a secret in each job's script. |
| Keep the key elsewhere | No other place is writable without root, private to the host, and shared with its containers. |
| Send the key over the socket | Another container of the same user would get it, and today the separate `/dev/shm` keeps that out. |

**NFS gets a new device number at each mount,** and autofs unmounts idle folders. The identity now has the mount's source in place of that number. A source alone does not tell two tmpfs or two overlays apart, so those go by the number and by the upper folder. For NFS only the server counts, since a bind mount shows a longer path. `f_fsid` was no use, since FUSE gives 0.

## A request that gets no answer

One silent request held a commit of 16 MiB for 240 s. That was our bound on a part, and it exceeded obstore's 180 s for retries, so the whole object then began anew.

obstore's timeout for silence also runs while a body is sent, and its bounds belong to a client. So there are now up to five clients, with bounds from 20 to 240 s. An upload takes the first that is four times what its parts should need, by the slowest recent upload. A part is tried three times with that bound. Then the object begins anew with twice as much. The same commit now waits 20 s.

- A watchdog of our own would react within the first upload too, but could only begin the object anew. A host sends its ten objects side by side, so that costs about a whole commit.
- A short first bound would punish slow links. With 20 parts under way at 5 MB/s a host, each needs 140 s. So an agent's first upload still gives a part of 32 MiB 240 s.

## Folders that are listed for ever

Azure with a hierarchical namespace keeps an emptied folder, and SeaweedFS does for a while. The sweeper visited each of them every 30 s, and each visit reset its back-off. After 200 commits an idle job made 2,628 requests in 100 s.

A look now stops after 16 empty saves, and starts with those that were empty least often, the newest first. Only a save that had objects resets the back-off. The same job makes 408 requests, of which 38 list a deleted save, and the looks then thin out. Merely remembering the empty ones would have cost each new leader 26,000 visits after a year, and would never find a late write. The price is that a late write to a very old save may lie there for weeks on such a server. `rm` still visits all.

## AWS's profiles

botocore reads them. We did not hand its session to obstore, as obstore's own helper does. An agent also works with the variables of an archive or of a lent key, while botocore reads the process's environment at several depths.

- The region and the endpoint become variables, and so part of the agent's token. A job whose profile names another server gets another agent.
- Credentials come from a child process with exactly those variables, at the first request, before they expire, and when the files change. So a key that the user mends is used by the agent that is running.
- A job can name its own files to a service agent. That must not make the agent run a `credential_process`, so the child drops those unless the files are the agent's own.
- botocore is loaded only for an S3 store, and only if one of the two files exists or a profile is named. That then takes 0.18 s, and the child 0.34 s.

## The smaller ones

- STS answers 400 when it cannot reach a cluster's identity provider. Those two codes are now passing errors.
- A link-local IPv4 address is the last resort. Dropping it would have broken two hosts that are cabled back to back.
- GCS throttles a name that is written twice in a second, which our probe does. That cut the streams of reads to a quarter for the agent's life. Only a throttled read does so now, for a minute. An agent also deletes its proof in the background, since that met the same limit.
- Lustre 2.15 refuses direct I/O that is not on the host's page. Folders and exports now go by that page. The nodes stay with 4 KiB, since the names of their spare files depend on it. A section is 32 MiB and 8 KiB, so with 64 KiB pages each piece must also start at its own offset in the buffer.
- A listing takes its sizes in the folder's order, and on up to nine threads. Both of these come from reading Lustre's source, and neither was timed on it.
- Each save has a new prefix, so on GCS it may start from the first 1,000 writes a second, or 33 GB/s. We left that, since a cure changes the layout and we have no GCS to measure it on.

## The servers and machines of the tests

Azurite and SeaweedFS's S3 server pass the contract of `Objects` and the main job. SeaweedFS needs 20 s for twelve rivals at one name, since each waits for a lock. `make machines` runs the main job on NFS and on aarch64. It takes six minutes on three cores. psutil's look at the interfaces is stubbed on aarch64, since the emulator lacks one of its calls. We tried an `ioctl` of our own in its place, and took it out again, since no user runs there.
