# Finding a divergence

## The problem

[The last sound step](the-last-sound-step.md) is kept, but it may already be far from healthy. A tester could not tell where a run had gone wrong: there was no way to compare two steps, and `show` printed a saved loss as "a plain value".

## `diff`

It reads both steps as an export does, in slabs, so the layouts do not matter. Two batches of 128 MiB are read while four threads compare the two before, which makes 512 MiB of buffers whatever the size of a tensor.

- **The order.** By the absolute change, the largest tensor always wins. Against the larger of the two norms, a tenfold and a millionfold rise look alike. So it is the norm of the change over that of the first tensor. A tensor that was all zeros counts as 1, or every fresh bias would come before a spike.
- **Equal means equal bytes,** so a NaN equals itself, and -0 differs from 0. Across two dtypes it means equal numbers, and the dtype is a difference too.
- **The arithmetic** is NumPy's, in float32 on pieces that stay in the cache. A piece whose sum of squares comes near either end of the range is done again with scaling. We wrote no C for it, since equal steps take nearly as long as different ones.
- **Plain values** are compared as they are stored, so no type must be registered. Under PyTorch each rank has its own copy, and the entry is only the lowest rank's. Where they differ, `diff` compares them rank by rank. The first version compared the sets of different copies, and took 8, 7, 7 for equal to 8, 8, 7.

`python -m benchmarks.speed.diff` times it in a folder, from the page cache, with every item changed. These seconds are from three cores of a very busy machine, and include the start of each command:

| Each step has | `cat` of both | A restore of both | `diff` | Of equal steps | `show` | `report` |
|---|---|---|---|---|---|---|
| 2 GB in 400 tensors, a first run | 0.64 | 4.4 | 5.1 | 5.1 | 1.4 | 1.5 |
| The same, three runs under more load | 0.62 to 0.65 | 6.0 to 7.0 | 8.2 to 8.7 | 5.7 to 7.3 | 1.5 to 1.6 | 1.6 |
| 200 MB in 100,000 tensors | 0.06 | 8.4 | 15.0 | 12.2 | 4.7 | 2.1 |

So it takes 1.2 to 1.4 times as long as a restore of both steps, and 8 to 13 times as long as `cat`, which checks nothing. A try with 8 GB a step on a quiet machine gave no figure: five runs passed their limit of 90 s for the whole program, and the sixth found the disk full of their files. Which part was slow there is unknown.

These changes were made for the last row, and timed under another load:

| | Seconds |
|---|---|
| All slabs in the threads | 35.1 |
| Slabs under 64 KiB in the main thread, since the threads only handed each other the GIL | 22.3 |
| And fewer garbage collections | 18.1 and 18.5 |

That run's peak was 780 MB of resident memory.

## Values in `show`

A read through an agent would have started one, and written a pin, for a verb that needed neither. So `admin/report/items.py` reads the few blocks straight from the tier, with their checksums. `diff` and `report` use that too. If they cannot be read, `show` goes on without them.

## The norms in `report`

They come from the manifests of the kept steps, so with the default retention there are only about four. A history of retired commits would need 6.6 MB for each at the largest size, and a place that outlives the manifests. It was not built. No retired step could be resumed from anyway. Steps that a rewind has gone past are drawn until the run commits again, or a mended run would be told to go back once more.

Finding the first layer takes a guess, which is that a norm *jumps* if it is three times its highest so far.

- Against the commit before, Adam's first moments of small tensors would jump all the time. Against the highest so far, noise dies down after a few commits.
- The highest jump is mostly a consequence, and the earliest may be the warm-up. So the *onset* is the start of the unbroken series of jumps that leads to the first NaN, or else to the highest jump. A table lists the others.
- Tensors of one item are left out, since a counter triples early on. Those that vary get a chart, like the plain floats.
- A norm that falls is no jump, and a slow drift is none. Both show in the band of the line chart.

The page has at most 48 rows and six lines. A row stands for neighbouring tensors, takes the colour of the worst, and is named after the one that goes bad first. For 4,860 tensors and 30 steps it had 173 kB and took 1.7 s.

In Chromium, the planted layer stood out as the tip of a wedge that spreads to its neighbours. That look also found four faults: the axis's labels ran into the legend, shortened names no longer told `exp_avg` from `exp_avg_sq`, a single point was invisible, and the chart's other lines were the highest late risers and not the earliest. And the newest sound step lay nine commits after the onset, so the report now prints the `rewind` that goes back to before it.
