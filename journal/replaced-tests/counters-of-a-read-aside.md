# A test compared two stale counts

`test_a_host_reads_once_what_its_ranks_read_aside_one_after_the_other` failed once on a busy machine: the nodes had sent 432 bytes after the later ranks' reads, and 288 before.

The later ranks had read nothing. The test took both counts from `status`, which has them from the leader's last poll of each node, up to half a second ago. The first rank's read takes 144 bytes from each of four nodes. Two of them had been polled at the first look, and three at the second. On a quiet machine both looks mostly saw 0, so the test would also have passed if every rank had read by itself.

It now pauses all nodes while the later ranks read. They can get their answer only if the host reads nothing.
