# A catalog that takes longer than one request to read

**The problem.** A new leader read all records from etcd in one request, which may wait 8 s for its first byte. On a catalog that took longer, no leader would ever start.

| Option | Verdict |
|---|---|
| Wait longer | Any bound can be passed, and etcd builds the whole reply in memory. |
| Read pages at the revision of the first | Our members forget a revision after 10 s, which brings the bound back. |
| **Read pages as they are, and then ask whether any key has changed** | Chosen. If no key was written since the first page and the count is the same, none was deleted either. Only a newer leader writes meanwhile, so the reader loses nothing by giving up. |

A page has 256 keys. etcd cannot limit it by bytes, so after a failure the next scan takes half as many, down to 8. A catalog of one page still takes one request.
`tests/contract/test_catalog.py` checks both rules on a real etcd, with a timeout that the test makes up.
`tests/simulation/cases/test_slow_catalog.py` starts two coordinators on 300 runs that take 24 s to read. One must lead, know every run and commit, and the test fails if a scan has no pages. No real etcd that takes 8 s was built.
