# A restore stays slow after its link has healed

**This bug is partly open.**

**How it showed.** An independent tester held a host's link at 1 Mbit/s for 25 s of a restore. Four restores ended 2.5, 11, 11 and 15 s after the healing, where a new one took under 1 s.

**Cause.** `ss` showed two. A node's pause between retransmissions had grown to 15 s, since only clients bounded it, and in a restore the server sends. And BBR went on pacing the old connections at the slow link's rate.

**Fix.** Servers bound that pause at 3 s too, on Linux 6.15 and later.

**What is left.** Two such restores then ended 7.4 and 9.7 s after the healing. In the first, no timer had backed off 5 s after it, but two connections were paced at 0.2 and 1 Mbit/s. A reader cannot tell that from a link that is still slow, except by asking for the same bytes again over it. That was not tried.

**Test.** `tests/integration/nodes/test_retransmissions.py`. What is left has none, since it would measure the kernel's speed.

**Cost.** A server repeats a lost packet more often.
