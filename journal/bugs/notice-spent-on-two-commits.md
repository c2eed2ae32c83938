# A rescue began anew, and missed the hosts' grace

**Found** by `python -m benchmarks.failures sigterm`. It first looked like slowness: two restarts in five took about 90 s. With another seed, the hosts that had notice included partners, and 5 of 15 restarts lost the held snapshot.

**Cause.** The workers died during a mirror. That mirror then shared the links with the rescue and with the restart's reads, and a host that the restart left out fell behind. The leader took it for sick, dropped an upload that was half done, and began with the held snapshot.
That commit ended after 56 s, where the grace was 42 s. If it succeeded, the newest snapshot was held by then, and the restart waited for a second commit.

**Fix.** While some agent must stop, a doubt does not make a host slow. Its mirror must have been late with two partners. That alone gave 31 to 44 s and no lost step in 15 restarts.
The slowest were those in which the other hosts gave way to the restore, fell behind, and had their parts sent twice. So now no host gives way while any must stop. [The runs](../failures.md#after-the-fixes) have the figures.

**What it costs.** A host whose link turns sick within one mirror before the notice is found out later, and the commit could then miss the grace. [So the held snapshot now goes first](../the-held-snapshot-first.md).

**Tests.** `test_a_host_that_must_stop_is_not_taken_for_sick_and_its_notice_is_not_spent_on_two_commits`, `test_no_host_s_rescue_gives_way_while_another_host_must_stop`.
