# One bad sector killed the agent, and then each successor

Found by an independent tester.

**How it showed.** A host had its arenas on its disk, and one block went bad. The agent died of SIGBUS. The worker gave the same arena to each new agent, so 16 died in 30 s, and no snapshot was held.

**Cause.** The agent hashed the arena through its mapping, where a failed read is a signal.

**Fix.** It catches faults while it hashes such an arena, on the threads that read disks. That one snapshot fails, and the next is held.

**The same mistake elsewhere.** The agent read the arena's count of copies through the mapping too, and on its event loop. It now asks the page cache alone, and leaves the rest to the digest and the checksums. And it lent such arenas to restores, which then read them through a mapping. They get a checked copy now.

**What is left.** To checksum, code or send a section, the agent reads it into the page cache, which shows any error, and then uses it through the mapping. If the kernel drops a page in between and the disk cannot give it again, that one agent dies. Its successor gets the error from its first read. A private buffer would close this, but takes 32 MiB that the kernel cannot drop, on the hosts that have least.

**Cost.** A restore from an arena on the disk makes one more copy in memory.

**Tests.** `test_an_arena_that_the_disk_cannot_give_raises_no_signal_in_the_agent` and `test_an_arena_on_the_disk_is_lent_to_no_reader_that_would_map_it` in `tests/unit/test_disk_arenas.py`.
