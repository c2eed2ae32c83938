# Partners follow from the racks

**Problem.** Partners were half the job apart by rank. That puts them in different racks only while ranks follow the racks, which spares and schedulers undo.
With 16 racks of 16 shuffled hosts, a part has both copies in one rack with probability 15/255, so most racks' loss would cost a part. The figure is arithmetic.

**Options.**

| Choice of partners | Uneven racks | Cost |
|---|---|---|
| A random matching, redrawn until no pair shares a rack | Never ends with one rack over half | Needs a seed that every leader and host shares |
| A flow of least cost | Optimal | Far more than linear, and hard to make the same everywhere |
| Racks in pairs, host for host | Leaves hosts over wherever sizes differ | Linear |
| A ring of the hosts, rack after rack, shifted half way | One mirror each up to half; beyond that the least possible | Linear, and no state |

**Choice.** The ring (`plan/partners.py`). With no racks it gives the partners of before. It takes 7 ms for 4,096 hosts in 256 racks, and 25 ms for 16,384, so each host could work it out itself.
It has no state, so a new leader names the same partners, and a mirror that is under way goes on. The old ring turned after each failure, and a new leader turned it back.

**A rack with more than half of the hosts** forces several mirrors on the others: 12 and 4 hosts give three each. Each costs three shares of memory and one transfer's time.
With 255 and 1 that is absurd, so there is a bound of four. Fifteen shares of 9.5 GB fit into 150 GB, and eighteen do not. Beyond the bound that rack's hosts count as racks by themselves, the other racks stay covered, and `status` says so.
Covering a part of the large rack would gain nothing, since one lost part loses the snapshot.

**Where the name comes from.** A worker sends its named rack and Slurm's switch apart, since the agent's variable ranks between them. Both travel with the worker's membership, which is repeated to every new agent and leader and kept in the memory folder.
So nothing new has to be stored. A node's name may have periods, so the switch is found by `SLURM_TOPOLOGY_ADDR_PATTERN`. No real Slurm with a topology was tried.

**Measured** on real processes: 16 shuffled hosts in racks of 7, 5, 3 and 1, on links of 20 Mbit/s. The rack of 7 lost power in the middle of a mirror, and the other 9 resumed from the newest held snapshot. One run.

**Not built.** With notice, hosts that are told to stop could count as one rack, and the job could go on holding snapshots through its grace. But an agent that stops takes no new snapshots, so that it can exit, and its workers usually get the same signal.
