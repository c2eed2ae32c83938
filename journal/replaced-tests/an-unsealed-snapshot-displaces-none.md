# An unsealed snapshot displaces none

`test_a_snapshot_that_a_host_has_given_up_does_not_displace_the_one_before` began by demanding that a `staged` snapshot of which no host had reported a part displaces the one before. That is [the loss itself](../hosts-tell-their-past.md).

It now demands that both stay until the newer one is reported and sealed. Its two old assertions follow, unchanged.
