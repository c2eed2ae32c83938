# An unsealed snapshot displaces none

`test_a_snapshot_that_a_host_has_given_up_does_not_displace_the_one_before` began by demanding that a `staged` snapshot of which no host had reported a part displaces the one before. That is [the loss itself](../hosts-tell-their-past.md).

It now demands that both stay until the newer one is reported and sealed. Its two old assertions follow, unchanged.

**Second reading.** A reader who did not write the change accepts it, by reading. The test only gains assertions, and `needless` keeps all that it kept before.
The seal is asked for only without mirrors. So a job whose mirrors have all failed, and which has no held snapshot, can probably still lose a staged one in the same way. That was not tried, and the fifth promise covers only held snapshots.
