# A job on one host listens beyond loopback

**This is fixed for a folder on a local disk.** A reader of the documents found it.

**How it shows.** With a folder and default settings, a lone agent listens on the host's network address. Its ports demand a token or a proof of write access, but strangers reach the handshakes.

**Cause.** An agent cannot know whether another host will come for its held snapshot.

**What was tried.** With loopback as the default, on real processes in two network namespaces, an evaluator and a restart on the second host both got commit 1 while snapshot 2 was held. Without the change both get 2. A lost snapshot is worse than a guarded port, so it was not kept.

**What was considered, and not built.**
- Loopback only for a local file system. The two hosts above share a local one, as containers with one volume and the clients of an exported disk do.
- Loopback until another host leaves a request in the run's folder. This is the cure to try next. The agent must poll the storage and then publish new addresses, and a restart must wait longer than NFS caches a folder before it takes over.

**What was built** is close to that cure, without its polling (`rpc/doorbells.py`).
- The agent binds the host's address but does not listen there, and serves the same port on loopback. So its address never changes, and no record or seat knows of this.
- It hangs an empty file in the folder. A caller that is refused opens that file, which a read-only mount allows too, and inotify tells the agent. A caller on the same host goes to loopback and rings nothing.
- All of this lies in the one place that connects, so it holds for every caller: a restart, an evaluator, a verb or a peer.
- While a bell hangs, the caller goes on ringing until its usual time is up. So a paused agent is silent, as it was, and never gone. The price is that a killed one is silent too, to other hosts only.
- Whatever goes wrong opens the port: no inotify, a bell that cannot be made, or one that is deleted or copied. An agent that has met another host stays open.

**What is left.** With a shared file system or a bucket, an agent listens from its start. No kernel tells it of a ring there, so it would have to poll, a reader without the right to write could not ring, and NFS would hide a ring for as long as it caches a folder. Such a store is made for several hosts. A client of an exported disk was not tried. If its opening raised no event, it would find the agent silent.

**Tests.** `tests/integration/hosted/test_one_host.py`.
