# Real agents and real bytes at the full count

## The questions

`python -m benchmarks.scale` moves no byte, and hundreds of its hosts share a process. So the combiners and the large plans had never run as thousands of real agents. One machine has memory for about 1,024 of them, and no real round trips. That leaves two questions for many machines:

1. Do 16,384 ranks on 4,096 agents hold snapshots, lose a rack and the leader under load, and resume with every byte right? How long does the slowest wait?
2. Does the dense restore fill 90% of the hosts' capped links when round trips are real?

The first needs all 4,096 agents, and a sixteenth and a quarter of them go first, since they find faults at less cost. The second needs only a machine for each host.
