# A bucket that completes uploads slowly fails every save

An independent tester found it on real processes.

**How it shows.** The bucket takes 25 s to complete a multipart upload. Each commit makes 30 uploads, and fails at its deadline.

**Cause.** That request had the bound of a part, 20 s. obstore repeated it, and the repeat found the upload gone. That is no timeout, so the bound never rose.

**Fix.** An upload that is gone has succeeded if its object is there with the right size. A name is only ever given one content.

**Cost.** One more request in that case.

**Test.** `tests/integration/objects/test_patience_with_buckets.py`.
