# Large replicas that differed could commit

> **Replaced in part.** Replicas are now [hashed in one pass](../comparing-in-one-pass.md), with no samples and no checked parts.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** One item differed in the second of three replicas of 20 MiB, and the save committed. What was stored was the first replica, whole.

**Cause.** Declared replicas beyond a rank's first 16 MiB were only [sampled](../comparing-copies.md).

**Fix.** A worker hashes all of them. That cannot leave the stall, since nobody else has those bytes, and the next step changes them. With `overlap=True` it runs beside the next pass, as the copy does.

**Test.** `test_one_wrong_item_in_any_of_three_replicas_fails_the_save` in `tests/integration/save/test_large_replicas.py`.

**Cost.** It is large. These are the times of the last replica's local copy on the host, in ms, as the range of nine saves in three alternating runs on a shared machine. The rank also had 245 MiB of its own.

| Boxes of 82 MiB | Replicas | Sampled | In full |
|--:|--:|--:|--:|
| 38, which is an eighth of the real size | 64 | 23 to 27 | 278 to 396 |
| 12 | 8 | 31 to 38 | 129 to 134 |
| 12 | 2 | 92 to 160 | 209 to 237 |

By arithmetic, that is 2 to 3 s for each save or snapshot at the real size. On an accelerator all those bytes also cross to the host, which was not measured. A job with no declared replicas pays nothing.
The samples and the [checked parts](replicas-saved-as-a-blend.md) are still taken, though they now add only a second opinion.
