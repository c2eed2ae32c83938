# A node that restarts during a save

## The segments that it leaves short

A host that loses a node in mid-stream seals the segment with one fragment fewer. That can still lose a domain, but repair begins only after the commit. So if one more of the segment's nodes
died before then, the save failed, with 15 of 16 nodes well. These options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Write the whole segment again. | That is up to 2.5 GiB for each of ten streams, which is what sealing was meant to avoid. |
| Have the leader rebuild before it commits. | A node would read k fragments to make one, at repair's pace on a busy store, while the host still has the bytes in memory. |
| Send the missing fragments when the host's upload ends. | A node that returns late would be sent its whole share while everybody waits. |
| **Send the lost fragment to another node at once.** | Chosen. It costs one fragment, and coding the sealed sections again. |

The host tries once, and gives the new node up if a section takes twice as long as the segment's sections did, so a slow store cannot hold the save up for long. Where the stripe already
uses every domain and each has one node, there is nowhere to send the fragment at once.

**That was not enough.** In seed 68, two of seven disks still counted as slow after a storm, so the other five were the whole stripe. One of those restarted, five segments were
written with four fragments, and the save failed when another node died, although the first had been back for seven seconds. So the third option was built too, in a narrow form. If a node has broken its
connection during the save, the host tries once more at the end for each segment that is still short. The objection in the table stands, but it now applies only to a store with no node to spare, and only
to a node that was there when the save began. Sending to the slow disks in the first place was not built: it would not help a store of exactly six nodes, and each segment would wait for them.

## The node that was never tried again

In seed 5010547 a host was cut off from one of three servers, and no save committed within 45 s. The only node of another server had just lost power and come back, so the host's pooled
connection to it was reset. The writer struck that node off for the rest of the save. It then had nothing else to turn to, and waited out the full 30 s of silence from the server that it could not reach.

A node that breaks a connection now gets one more try after 5 s, if the leader lists it as up. Only one, because a node that crashes in every transfer must not make a host send a segment for ever.
A node that was silent or too slow gets none, since each try would cost seconds.

With that alone the seed passed, but its commit took 31 s. The writer measured how long the prompt half of a stripe had taken up to the moment when it had somewhere else to go, and allowed four times that.
It now measures up to the moment when that half was done, and the commit takes 11 s.
