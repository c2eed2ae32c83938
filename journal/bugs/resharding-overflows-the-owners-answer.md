# The leader's answer overflowed when 5 TB went from pipeline stages to FSDP with TP

The review of 9c4015d found this, as `resharding_overflows_the_owners_answer`.

**How it showed.** On 3,072 readers every restore raised "a table of 5344935 rows is too large". With the shapes of Llama 405B the table fitted, but the answer took the leader 438 s and 9 GB.

**Cause.** Each host wants a thin slice of every chunk, and shares the block at each border with a neighbour. Each such island of shared blocks was a row of the partitions, and a host was told nearly all the rows.

**Fix.** Beyond 16,384 islands, the leader joins them across their shortest gaps, as far as the blocks in those are known to exist. The rows are then bounded by that number or by the number of sections,
and storage is still read about once. Leaving the islands to each of their readers would have read 9% more here, and without limit on other layouts.

A host's demand had no bound either. From FSDP with TP to columns it had a million runs, and the leader ignores a demand of over 2.8 million. A host now leaves at most 65,536 gaps of up to a section open between sparse runs.

**Tests.** `tests/unit/test_shared_blocks.py` and `tests/integration/restore/test_true_size.py`. The second plans five pairs of layouts at 4.5 to 5.1 TB, with no payload. It checks that every block exists,
that the messages fit and that storage is read once. It also checks that chosen items come once, from the address that a plain search of the chunks gives.

**Cost.** With the shapes of Llama 405B the leader now takes 12 s and 1 GB, and a fifth of one host's fetches go to an owner.
The joined gaps pass through an owner, so they cross the network twice, and an agent uses its cache for peers. A host with over 65,536 sparse runs and no peers reads the bridged gaps from storage too.

**The script.** It builds its own stand-in for an agent, which has no peer server, so it crashes since an agent tells its peer server where segments are. `tests/integration/restore/test_true_size.py` has its cases.
