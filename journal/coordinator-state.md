# As little durable state as will do

> **Replaced in part.** Nodes no longer delete on the word of any note, but only once [a majority of the voters](voters.md) has the record and the leader says so.

These were decided by reasoning about failures, before there was anything to time.

**Agents tell state, not events.** With calls such as *begin*, *report* and *skip*, each needs its own story for
a lost reply and for a new leader. Instead an agent sends all that is true on its host (`Tell`) and long-polls for
all that is decided (`View`). A new leader shows a new session number, the agent tells it again, and there is no
recovery code for launches at all. The cost is that a message repeats a host's members: a few hundred bytes.

**One record for each run.** Epochs, the open save, checkpoints and pins are one value, changed by the pure
functions of `rules.py` and one compare-and-swap. "Pinning excludes retiring" and "a commit checks the epoch" then
hold by construction. The limit: every change rewrites the record, about 150 bytes for each kept checkpoint, so a
run can keep some thousands under etcd's 1.5 MiB.

**Uploads wait until every rank has staged.** The alternative is to upload at once and discard duplicates. But
any box may turn out to be an undeclared copy, so a first save would have to wait anyway, and a bad tiling or a skip
would waste a whole upload. Waiting costs one round trip and one catalog write after the slowest rank: a whole
384 kB save commits in 50 ms. It also keeps uploads from taking memory bandwidth while other ranks still copy.

**Placement is asked for, not recorded.** A table of where fragments are must be rewritten by repair, and is wrong
the moment a disk is emptied. The leader has to list the nodes anyway, to confirm a commit and to answer
`tolerates`, so that listing is the only source. A node sends a save's list only when it has changed.

**Nodes delete by themselves.** The witness note of a commit is the run's whole record, with the serials that live
and the next to be issued. Anything lower and not listed is dead for good. So there is no delete request to race a
slow upload, to be lost while a node is down or to be sent by a deposed leader, and a late put is simply refused.

**A rank that missed an attempt** cannot tell "I never made that call" from "I am late making it". It assumes the
first and takes the next number, so a retry by all ranks commits at once. If it was only late it is alone in that
attempt, which then fails after 10 s and not at the deadline. Skips are not passed on in this way: there the other
ranks are about to make the same call.

**The worker has one thread**, against the first plan of none. It sleeps on the agent's socket. Without it, an agent
killed during an upload is not replaced until the next `save`, twenty minutes later, and the checkpoint is lost.
