# An agent's first upload waits four minutes for a silent request

An audit of the journal listed it as open.

**How it shows.** A request of an agent's first commit to a bucket gets no answer. The commit takes 240 s longer.

**Cause.** Nothing is known of the link's pace by then, so each request has the longest bound, and obstore cannot shorten it later.

**Fix.** A host sends its objects side by side. Once one has ended, any that has been silent for longer than the bound which that pace gives begins anew.

**Cost.** That object is sent again. A first commit that has only one object on the host, or whose requests are all silent, still waits for the long bound, since a slow link looks the same.

**Test.** `tests/integration/objects/test_patience_with_buckets.py`.
