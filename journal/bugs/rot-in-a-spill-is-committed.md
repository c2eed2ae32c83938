# Rot in a spilled part was committed as good bytes

Found by an independent tester.

**How it showed.** A host was cut off just after it had reported a snapshot, and the job died. The host needed the memory, and spilled its part. One bit of that file flipped. The restart restored the step with that bit, and `verify` called it intact.

**Cause.** A part gets its checksums with its seal, and the seal needs the leader's plan. A part that was spilled before that had none, and the seal later took them from the file.

**Fix.** No byte goes to a disk without a checksum. Such a spill takes one of each block from the buffer that it writes, and every later read of the file is checked against those (`Unsealed` in `agent/save/sealed.py`). The seal's checksums are made from the very bytes that were checked.

One digest of the whole file was tried first. It takes a second read, which need not give what the first gave, and rot in a replica that nobody uploads would cost the part.

**The same mistake elsewhere.** If only some of a host's ranks had their arenas on the disk, the spill read those without comparing them with the workers' digests, and then forgot the digests. It compares them now. A seal also keeps the digests of the arenas that it has begun to read, since a spill may end meanwhile.

## Every way from an arena to a commit or a restore

Paths are below `agent/`.

| The bytes lie in | Their checksums are made | They are checked |
|---|---|---|
| A save's arena in memory | By the upload, as it codes them | By each node as they arrive, and by each restore. Before that they pass through [sound memory](../what-sound-memory-must-cover.md) alone. |
| A snapshot's arena in memory | By the seal (`save/upload.py`) | An upload compares its own with the seal's before it reports. |
| An arena on the disk | By the worker, which hashes its sources | After the seal, a save's upload or a spill has read them (`require_as_staged`). From then on the seal's hold. |
| A spill without a seal | From the buffer that is written (`save/disk.py`) | On every read. It has no description, so no later agent uses it. |
| A sealed part's copy in the spill folder or the local folder | By the seal, from memory | As in an arena: by the upload, or by the restore |
| A mirror, in memory or on the disk | By the owner's seal | By the partner as each piece arrives (`save/mirror.py`), and again by the upload or the restore |
| A part that a later agent finds in any folder | By the seal, and kept in a description that has its own checksum | Once in the background (`SealedPart.check`), and again by the upload or the restore |
| Any of these, read by a restore on another host | By the seal or the upload | By the reader's agent. Strips are checked by the holder before it cuts them (`restore/peer_server.py`). |
| Any of these, read by a restore on this host | Likewise | By the agent as it gathers the blocks, or by the worker as it copies from a lent arena |

An arena on the disk is the one place where the check is a second read. It sees rot, which stays. It would miss a disk that gives wrong bytes once without an error, and right ones after the kernel has dropped those pages.

**Cost.** A spill without a seal takes checksums as it writes, 8 bytes for 64 KiB, and is read in whole blocks through the page cache. Other copies cost what they did.

**Tests.** `tests/unit/test_unsealed_spills.py`, and `test_damage_to_a_part_that_was_spilled_before_its_seal_is_never_committed` in `tests/simulation/cases/test_spilling.py`.
