# An archive was written to the agent's server, and not to the job's

Found by an independent tester.

**How it showed.** A service agent had `AWS_ENDPOINT_URL_S3` for one server, and the job `AWS_ENDPOINT_URL` for another. With a key that both took, `close` returned, and the job's archive was empty. An agent's `AWS_SESSION_TOKEN` was likewise joined to the job's key, which was then refused.

**Cause.** obstore reads from the environment whatever it is not given, and has no way to unset a setting. Also, `from_url` refuses `AWS_ENDPOINT_URL_S3` as an argument, so a job's own was dropped.

**Fix.** As it starts, an agent takes all keys and endpoints out of its environment. It opens its store with its own, and an archive with the job's. To swap the environment around each opening would race with other threads. `AWS_ENDPOINT_URL_S3` is passed as the endpoint.

**Tests.** `test_a_variable_that_only_the_agent_has_is_not_used_for_the_archive` and `test_the_endpoint_for_s3_alone_goes_before_the_general_one` in `tests/integration/hosted/test_archive.py`.

**Cost.** A job that left its archive's key or region to a service agent must now have them itself.

**What stays.** Variables that are neither keys nor endpoints, such as `AWS_SERVER_SIDE_ENCRYPTION` and `AWS_REQUEST_PAYER`, are still the agent's.
