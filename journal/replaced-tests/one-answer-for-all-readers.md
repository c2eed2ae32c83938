# Tests that changed with the one answer for all readers

See [the decision](../one-answer-for-all-readers.md). None of these is a fault test.

| Test | Before | Now |
|---|---|---|
| `test_true_size.py` | Each host's answer takes 2 MiB at most, and names only stored blocks. | The one answer, which contains them all, meets both conditions. Every host must be among its sharers. |
| `test_fuzz.py`, a host that wants nonsense | All three answers are ready. | The one answer is ready, and has both sound hosts among its sharers if it has any. |
| `test_fuzz.py`, the requests to mutate | It had `GetListings`, which is gone. | It has `GetOwners`, and `GetPages` for segments. |
| `test_round_trip.py`, many buckets | Four million keys go to the leader in several requests, and give one page. | The host searches the root for them, and gets one page. |
| `test_many_names.py`, `test_blends.py` | | They keep their assertions, and also require that tallies cancel just when the comparison finds nothing. |
