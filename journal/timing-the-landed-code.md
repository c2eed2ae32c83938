# Timing the landed code, and what became slower

The work on [the stall](comparing-in-one-pass.md), [the resume](a-quicker-resume.md), [devices](a-kept-clone.md) and [the links](encrypted-by-default.md) was mostly timed on a busy machine or on earlier commits, and left three suspected regressions. These runs are from an idle EPYC VM with 32 cores, in three sittings. In each, 8150225a ("before") and the new code took turns three times, each with its own environment and compiled files.

A driver called the functions of `benchmarks/ratios.py`. It is not kept, and it differs from that command in two ways: it saves only once before the restores, and it makes two tries, so a run's median is their mean. DCP and the plain files were timed only in the new code's runs, but for the tiny job. Every restored byte was checked. Times are in ms, with commas between tries and semicolons between runs.

A dash is a part that the driver's time limit cut off. That happened in the first run of each sitting, which was always much slower, probably because the VM's memory had never been touched. No stacks were taken, so a hang is not ruled out there. The other cut came at the end of a run that had used its time.

## What became slower

| Suspect | Verdict |
|---|---|
| The cold restore under HSDP | Not real. The 1,663 ms of an earlier sitting were not seen again for the old code. |
| A NumPy snapshot of one rank | Probably real, by about 15%. The cause is not known. |
| Loans to devices | Real for a lone rank, by a quarter. Eight ranks gain as much, so the loans stay. |
| New: a NumPy `save` of one rank, after a restore | Real, from about 90 to 120 ms for 1 GiB. The cause is not known. |
| New: a commit of 3,000 small tensors | Real, from about 140 to 255 ms. It came with TLS. |

### The cold restore under HSDP

| First sitting, 6d64cbb1 | Join | Restore |
|---|---|---|
| Before | -; 737, 807; 729, 826 | -; 1765, 2036; 2195, 1964 |
| After | 435, 496; 372, 476; 412, 454 | 1629, 1565; 1785, 1748; 1637, 1666 |
| After, with `SHARDLINE_TLS=off` | 355, 347; 478, 393; 416, 398 | 1665, 1437; 1641, 1560; 1633, 1651 |

TLS costs 1 to 10% here. In the second sitting, below, the restore took as long as the old code's one run, and only the join had gained. The save before these restores stalled for 400; 372; 464 before and 241; 241; 237 after, and committed in 1517; 1514; 1643 and 1265; 1314; 1471.

### One rank with NumPy

This is `benchmarks/speed/interfaces.py` with its nodes in memory and a quicker way to make new arrays.

| | `save` | `snapshot` | `restore` |
|---|---|---|---|
| Before | 112, 115, 121; 71, 76, 85; 75, 72, 75 | 82, 84, 73; 70, 80, 78; 80, 78, 87 | 399, 401, 338; 360, 391, 354; 343, 348, 373 |
| 6d64cbb1 | 116, 116, 84; 117, 142, 79; 126, 88, 105 | 77, 83, 75; 78, 77, 82; 97, 77, 96 | 320, 280, 326; 293, 281, 293; 327, 331, 325 |
| ... with no prefetch in the copy | 118, 74, 67; 119, 108, 113; 116, 94, 91 | 73, 75, 69; 80, 69, 78; 96, 99, 74 | 305, 292, 292; 281, 272, 283; 337, 295, 331 |
| Before, with 0.3 s of rest before each call | 124, 84, 87; 93, 99, 93; 90, 98, 72 | 72, 70, 74; 113, 85, 83; 110, 81, 82 | 369, 348, 378; 389, 375, 445; 408, 408, 488 |
| 553834c5, likewise | 120, 124, 91; 128, 139, 122; 146, 125, 106 | 77, 95, 89; 99, 94, 94; 104, 84, 103 | 291, 310, 290; 311, 311, 307; 310, 322, 355 |

The snapshot's medians were alike in the first sitting. In the third they went from 82 to 94, as they had gone from 82 to 98 [earlier](going-wide-with-adapters.md).
Two guesses failed. Without the prefetch the snapshot is the same, and the save is still slow in most tries. A rest does not cure the save, so it does not seem to wait for work that the restore has left running. Each timed save follows a restore, whose way of preparing the arena has changed, so look there next.

### Loans to devices

Each rank restores 410 MB from its host's memory on 6d64cbb1, with CPU tensors on the path for devices. Loans were turned off by making the worker decline them, as it did before. No GPU was used.

| | No loans | Loans |
|---|---|---|
| Eight ranks | 566, 615, 566; 573, 630, 597; 657, 613, 665 | 457, 419, 409; 451, 430, 467; 446, 501, 482 |
| ... with the device's writes left out, and so unchecked | 556, 546, 550; 643, 543, 540; 603, 604, 585 | 319, 322, 322; 355, 353, 341; 351, 394, 366 |
| One rank | 276, 264, 244; 272, 296, 303; 289, 300, 290 | 378, 306, 336; 425, 348, 375; 385, 357, 341 |
| ... likewise | 367, 257, 217; 382, 251, 254; 349, 264, 255 | 294, 294, 273; 316, 320, 319; 308, 318, 305 |

With a loan, a worker reads and writes in turn, where the agent used to read beside it. That costs a lone rank 67 ms. Eight ranks no longer queue for one agent, and gain 146. A host with accelerators mostly has eight, and a rule by the number of ranks would be one more guess.

## Resumes

This is the second sitting, and "after" is adc208bd.

| | Before | After |
|---|---|---|
| FSDP from memory: join | 288, 281; 287, 290; 284, 278 | 90, 58; 74, 52; 76, 55 |
| ... restore | 1797, 626; 558, 552; 634, 561 | 485, 418; 465, 410; 529, 411 |
| ... DCP from the page cache | | 824, 873; 845, 860; 801, 854 |
| FSDP, cold: join | 684, 789; 710, 717; 842, 761 | 391, 467; 401, 385; 397, 388 |
| ... restore | 1388, 1329; 1425, 1385; 1499, 1519 | 1223, 1313; 1227, 1240; 1202, 1213 |
| ... DCP | | 1639, 2080; 1660, 1895; 1713, 1773 |
| ... plain reads | | 771, 851; 795, 798; 834, 840 |
| FSDP's first save: stall | 92; 98; 109 | 96; 103; 122 |
| ... commit | 1220; 1201; 1170 | 1195; 1232; 1105 |
| ... `dcp.save` | | 1562; 1477; 1321 |
| ... plain writes | | 844, 782; 882, 885; 894, 815 |
| HSDP from memory: join | -; 288, 283; 287, 285 | 76, 82; 81, 82; 84, 90 |
| ... restore | -; 1826, 1404; 1561, 1500 | 1104, 1115; 1215, 1224; 1279, 1231 |
| ... DCP from the page cache | | 2220, 2158; 2302, 2285; 3080, 2475 |
| HSDP, cold: join | -; 732, 691; - | 399, 457; 405, 370; 463, 380 |
| ... restore | -; 1824, 1855; - | 1802, 1872; 1939, 1834; 1638, 1894 |
| ... DCP | | 2752, 2787; 2784, 3087; 3039, 3316 |
| HSDP's first save: stall | 413; 428; 413 | 260; 311; 270 |
| ... commit | 1623; 1550; 1538 | 1331; 1596; 1565 |
| ... `dcp.save` | | 1370; 1250; 1196 |
| 3,000 tensors: join | 289, 285; 284, 284; 289, 293 | 94, 64; 79, 42; 76, 51 |
| ... restore from memory | 743, 653; 675, 679; 759, 693 | 574, 502; 519, 447; 517, 450 |
| ... stall | 39, 40; 44, 40; 46, 52 | 47, 43; 34, 39; 40, 35 |
| ... first commit | 280; 307; 339 | 442; 385; 352 |
| ... later commits | 132, 134; 147, 131; 158, 178 | **264, 275; 249, 260; 251, 220** |
| A tiny job that saves: ours / DCP's | 1516 / 691; 1628 / 757; 1866 / 840 | 714 / 900; 680 / 714; 637 / 726 |
| ... that loads | 1673 / 733; 1725 / 760; 1665 / 988 | 721 / 802; 616 / 712; 658 / 737 |

Most of the gain is in the join. The commit of small tensors has lost about 110 ms in every run, and its stall nothing. Two later searches through the commits, at half the size and with three runs each, put the whole loss at bd11be79, which encrypts the links. Its later commits took 145 to 198 ms, and its parent's 86 to 127. The messages are small, so the cipher is not the likely cause. A wait for the GIL at each record is, but that was not measured.

## Saves

This is the third sitting, on 553834c5. The old code was not run beside these. DDP has eight ranks.

| | FSDP | DDP |
|---|---|---|
| Plain writes | 1033, 823; 860, 782; 908, 761 | 448, 354; 417, 379; 395, 390 |
| The first commit | 1066; 1115; 1250 | -; 1431; 1275 |
| Later commits | 944, 937; 1038, 1016; 983, 1055 | -; 1324, 1328; 1372, 1248 |
| One read of what a rank holds | 49, 43; 55, 60; 48, 47 | 245, 208; 243, 257; 299, 307 |
| A save's stall | 91, 86; 92, 100; 73, 79 | -; 370, 305; 392, 336 |
| The first three snapshots' stall | | -; 373, 469, 600; 375, 499, 483 |
| Later ones' | | -; 266, 235, 280; 225, 257, 255 |
| DCP's stall | | 730, 552; 474, 512; 515, 498 |
| `dcp.save` | | 676, 706; 594, 554; 585, 632 |
| Shared memory after the snapshots, MB | | -; 5604; 5604 |

## A day

One run of `lost_time replicas --count 8` on 553834c5 printed `[119.53, 12.09, 0.91, 10.0]`. So a GB of replicas stalls each of eight ranks for 120 ms, or 12 in turns, and adds 0.9 ms to the call with `overlap`. The path for devices adds 10.0 ms to a step.
The days were worked out by hand from [the earlier ones](comparing-in-one-pass.md#a-day), at 4.32 s for each ms: 116 s on an accelerator, 90 in turns, 237 in the host's memory, and about 14,700 there without `overlap`. The device's bandwidth is assumed.
