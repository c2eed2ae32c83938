# What a host pays for each peer and request

In the dense restore on 384 hosts, a connection costs more CPU than a request does. Giving small partitions with the same readers to the same owners takes a host's peers from 210 to 123, in a replay of the planner.
