# The scrub stopped once a disk's writes hung

**How it showed.** A disk's writes hung, and later its reads. Ten minutes on, `tolerates` still counted it, since nothing read from it (`scrub_stops_when_writes_hang`). The review of 9c4015d found it.

**Cause.** The scrub waited for the write of its bookmark.

**Fix.** A task of its own writes the bookmark, one at a time.

**Test.** `test_the_scrub_goes_on_while_writes_hang` in `tests/simulation/cases/test_repair_goes_on.py`.

**Cost.** A bookmark is skipped while the last is still being written.
