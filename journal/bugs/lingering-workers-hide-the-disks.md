# A host says that it has nothing while the parts lie on its disk

An independent tester found it on real processes.

**How it shows.** Killed workers stay for some seconds in a stuck write. The restart gives the held snapshot up after 2 s.

**Cause.** The search passed over parts whose workers still had their locks, and the answer to the census ignored that.

**Fix.** The search tells which launches it has passed over, and the agent does not call its host empty for those.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
