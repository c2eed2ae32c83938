# A job on one host listens beyond loopback

**This is open.** A reader of the documents found it.

**How it shows.** With a folder and default settings, a lone agent listens on the host's network address. Its ports demand a token or a proof of write access, but strangers reach the handshakes.

**Cause.** An agent cannot know whether another host will come for its held snapshot.

**What was tried.** With loopback as the default, on real processes in two network namespaces, an evaluator and a restart on the second host both got commit 1 while snapshot 2 was held. Without the change both get 2. A lost snapshot is worse than a guarded port, so it was not kept.

**What was considered, and not built.**
- Loopback only for a local file system. The two hosts above share a local one, as containers with one volume and the clients of an exported disk do.
- Loopback until another host leaves a request in the run's folder. This is the cure to try next. The agent must poll the storage and then publish new addresses, and a restart must wait longer than NFS caches a folder before it takes over.

**Tests.** `tests/integration/hosted/test_one_host.py` has the expected failure, and the two cases that any fix must keep.

**A second cure was built and taken out again.** For a folder on a local disk, the agent bound the host's address without listening, and hung an empty file in the folder. A caller that was refused opened that file, and inotify told the agent to listen. The tests passed, and the commit "Keep a job on a local disk off the network until another host needs it" has the code.
It took 210 lines in the one place that makes every connection, and covered no shared file system or bucket. A killed agent then looked silent to other hosts, which costs a restart a minute. Nobody had tried a disk that is exported, where a ring that raises no event would cost a held snapshot. Links are now encrypted, so there was little left to gain.
