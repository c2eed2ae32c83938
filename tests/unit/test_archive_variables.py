"""Which of a provider's variables go from a job to the agent that writes its archive."""

import os
from unittest import mock

from shardline.objects.bucket import Bucket
from shardline.rpc.host_token import access_variables, take_access_variables

ACCESS = {"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
TERMS = {"AWS_SERVER_SIDE_ENCRYPTION": "AES256", "AWS_REQUEST_PAYER": "true"}


def test_an_archive_is_written_with_the_encryption_and_the_payer_that_its_job_has_set():
    with mock.patch.dict(os.environ, ACCESS | TERMS, clear=True):
        variables = access_variables("s3://archive")
    with mock.patch.dict(os.environ, clear=True):
        config = Bucket("s3://archive", variables)._store.config
    assert (config["server_side_encryption"], config["request_payer"]) == ("AES256", "true")


def test_an_agent_keeps_its_own_for_a_job_that_has_set_none():
    with mock.patch.dict(os.environ, ACCESS | TERMS, clear=True):
        take_access_variables("s3://store")
        assert dict(os.environ) == TERMS
