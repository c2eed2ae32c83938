# A burst of requests for /metrics froze the leader

**How it showed.** The review of 9c4015d found it. 8,000 requests, with no token, kept the leader from answering for 121 s.

**Cause.** Each request was rendered on the event loop, all in one turn.

**Fix.** All who wait share one rendering. A pause of nine times its length follows, or a second at most. No page is older than its request.

**Test.** `tests/integration/security/test_floods.py::test_a_burst_of_requests_for_metrics_shares_renderings_and_a_later_one_is_fresh`.

**Cost.** A scrape can wait for a second.
