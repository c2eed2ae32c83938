# An archive was written without the job's encryption and payer

**How it showed.** A tester found it by reading. An agent that a service or another job had started did not get the job's `AWS_SERVER_SIDE_ENCRYPTION` or `AWS_REQUEST_PAYER`.

**Cause.** A job passed on only the variables that name a key or an endpoint.

**Fix.** It passes on these two as well. Where it has not set them, the agent's own still apply.

**Test.** `tests/unit/test_archive_variables.py`. It was not tried on S3.

**Cost.** None.
