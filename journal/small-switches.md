# Small switches that are off by default

> **Replaced in part.** An agent with `--stay` now has [a memory folder by default](held-only-when-known.md#the-memory-folder).

These had no page of their own, since none was a choice between designs that could be timed. One rule decided them: a default loses nothing, trusts nobody, opens no port and leaves no file behind.

| Switch | What it gains | What would go wrong if it were on |
|---|---|---|
| `SHARDLINE_MEMORY_DIR` | A held snapshot outlives an epilog that kills the agents, since the arenas and mirrors are files. | An agent that workers started has no successor, so its files would hold the host's memory for good. A container's `/dev/shm` is also often too small. |
| `keep_hourly`, `keep_daily` | Older steps to go back to. | Each takes a checkpoint's room. |
| `start_from` | A branch of a run with no copy. | There is no parent to name. |
| `import --trust-pickle` | A DCP folder can be read. | A user would open pickles without having been asked who wrote them. |
| `export --dtype` | Half the bytes of float32. | An export would round the weights. |
| `token --run`, `--also-read` | A job can harm no other team's runs. | Only the operator knows the names. |
| `coordinator --own-etcd` | The catalog can live in an etcd that the operator runs. | A stranger on a dead member's port would be believed. |
| `--metrics` | Prometheus can raise alerts. | A port would be open that needs no token. |
| `--json`, `--log-format json` | Programs can parse the output. | People would have to read it. |
| `--dry-run` | The plan, with no change. | The verb would not act. |
