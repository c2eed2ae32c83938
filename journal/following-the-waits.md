# Following the waits of commits and restores

[The last timings](timing-the-landed-code.md) left two regressions and a dozen misses, with guesses for causes. This time a hook in every process logged when each of some twenty functions began and ended, beside the disk's counters. That ran on a trial commit near 99b0dc52, and its scripts were not kept.
Times are in ms. Unless a figure says *busy*, it is from an idle EPYC VM with 32 cores, in one sitting with the hook on. The two ways of hashing and of taking loans took turns in the same workers.

## What each change gains

| Change, by itself | Measured | Before | After |
|---|---|--:|--:|
| A message's last bytes read a whole record | A later commit of 3,000 small tensors | 269, 256, 288 | 135, 131, 156 |
| A save is hashed while it is written | A commit under DDP | 1,336, 1,568 | 1,090, 1,124 |
| A worker copies the loans that wait together | A cold restore from a folder | 1,323, 1,264 | 1,144, 1,183 |
| ... | A restore from memory | 450, 450 | 561, 472, 453 |
| A pump wakes for a slice, and goes from turn to turn without the event loop | The receiver's CPU for a GB over 1.5 Gbit/s; busy | 2,707, 2,709 | 1,737, 1,772 |
| ... | The share of the links that `dense_restore --mib 1024` fills; busy | 0.51, 0.70, 0.64 | 0.75, 0.81, 0.77 |
| A restore in pairs has eight reads and twelve slots | A cold restore from nodes | 1,768, 1,661 | not timed |
| Squares that underflow are flushed | CPU to encode a GB of random bits as float32; busy Xeon | 4,727 | 376 |
| ... | ... of normal float32 | 246 | 243 |

**The small tensors did not wait for the GIL.** The leader spent 107 ms of its own CPU on two reports. A long message is read in parts, and each part ended 12 bytes into a record, because of the frame's header. The pump asked the socket only for those bytes and a record's overhead, so it took the record in 480 reads, each with a turn of the event loop. Every message of more than about 80 kB paid that.

**The hash** of a host's undeclared copies reads 15 GB under DDP, and came before the first write. Nothing needs it before the report.

**Loans.** A worker's part of one loan is about 4 MB, and it read nothing while it checked and confirmed that. The earlier trials with more threads only cut the same 4 MB finer. Now it has up to 16 MB under way. Eight threads gained no more (1,143 and 1,139).

**Pairs** were held to five reads, to spare buffers that a read from healthy nodes no longer uses. The disk had 2.7 GB/s, since a read spent only 33 of its 77 ms there. The limit had come back along with [the eight streams](encrypted-by-default.md#eight-streams-again), and that page's trial had 1,423 with eight slots. The window of such a restore can now take 384 MiB in place of 160, as that of a larger one does.

**A snapshot's CPU at the full count** was measured on links of 190 MB/s. So we capped `benchmarks.speed.link` to that, in a namespace (busy). Both ends together took 2.7 s a GB on 09a6c82a, 3.5 with TLS, and 3.8 with the 16 streams of that run, against 1.4 with no cap. That is 1.4 of the factor of two. The rest may be the long messages above, which was not shown. On a slow link each packet woke a pump, and every 20 ms the event loop ended its turn, waited for a socket that was ready, and began another. Waking for a slice alone gave the receiver 2,031 in one run. Turns of 100 ms gave 1,222, but would delay cancelling and the window's clamp, and were not kept.

**Underflow** slows only Intel's processors, and only data that spans the whole range of a float within 4,096 items. Our benchmarks' bytes do, and real weights do not. It had hidden everything else in the busy machine's profiles.

## Nothing was lost in the commit to nodes

The release's 0.78 and our 0.57 came from two machines, whose plain writes took 1,119 and about 790. In one sitting, first commits took 2,376 and 1,877 on 09a6c82a, and 2,084 and 1,873 now. Plain writes of 4 GB took 889 to 1,027. One of 6 GB, which is what the nodes store, took 1,621, so the benchmark's factor of 1.5 may flatter the disk.

## What stands in the way

| Miss | Its profile |
|---|---|
| A commit to a folder, FSDP | The stall ends at 108, the first write begins at 147, the disk then has the rate of plain writes, and the manifest and the record take 16. The stall alone limits us to 0.89. In that try the disk then fell to a tenth of its rate, so it took 1,995. The first commit had taken 1,158. |
| ... DDP | The stall takes 340 to 600, since a save stages whole copies, and plain writes about 400. So 0.54 is the most. The hash takes 548 beside the writes, and halves their rate at first. |
| A commit to nodes | The disk has 0, 0, 0.9, 2.0 and 2.6 GB/s in the first five tenths of a second, and then 3.5, where plain writes of 6 GB have 3.7. The head is the stall, the plan, 108 new connections of 67 ms each, and fresh buffers. |
| A cold restore from a folder | The first read begins at 149: 16 for the pin, 60 for the names and the stored trees, 35 to plan, and 36 in which the agent works out 64 loans. The disk then has 4.3 GB/s, against 4.5 to 4.9. |
| A resume from memory, FSDP | The join takes 78, and the first byte comes 90 later. All loans are copied by 240. The sixth of the bytes that crosses to the other host takes until 435, over new connections with BBR, and into slots whose huge pages take 27 ms each. |
| A cold resume | The agents' start takes 380 to 460, nearly all in imports, of which NumPy has a quarter and nothing else a sixth. |
| 3,000 small tensors | The target is 200. The workers ask for their bytes at about 300, the agent plans until 474, and the last byte is copied at 545. A worker's profile is flat: 70 µs a tensor, of which the template has 44%, the first save's plan 17%, and no function over 7% of its own. |
| Encrypted over plain, from a peer | Of both ends' CPU on the busy Xeon, the cipher is 13%, and the copies and clearing in user space 20%. OpenSSL makes four of those five copies. Only more streams hide that, and they cost capped links. |

Starting the 64 loans one for each turn of the event loop brought the first read forward from 23 and 28 ms after the plan to 9 and 10 (busy). That is a hundredth of the restore, and was not kept.
