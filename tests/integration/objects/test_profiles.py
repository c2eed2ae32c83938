"""AWS's profiles give a bucket's key, region and endpoint. Every profile here names a server on loopback."""

import asyncio
import json
import os
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest
from harness import eventually
from hosted import Hosted
from s3_proxy import S3Proxy
from s3_server import KEY, SECRET

from shardline.errors import AuthenticationError, InvalidInputError, UnavailableError
from shardline.objects.opening import open_objects
from shardline.objects.profiles import ProfileCredentials, with_profile
from shardline.rpc.host_token import access_variables, host_token

STATIC = f"aws_access_key_id = {KEY}\naws_secret_access_key = {SECRET}\n"


@pytest.fixture
def write_profile(bucket, s3_server, tmp_path, monkeypatch):
    for name in "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION":
        monkeypatch.delenv(name)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("AWS_CONFIG_FILE", "config")
    monkeypatch.setenv("AWS_PROFILE", "lab")

    def write(lines, endpoint=s3_server.endpoint):
        (tmp_path / "config").write_text(f"[profile lab]\nregion = us-east-1\nendpoint_url = {endpoint}\n{lines}")

    return write


def program_that_prints_a_key(tmp_path, **more):
    key = {"Version": 1, "AccessKeyId": KEY, "SecretAccessKey": SECRET, **more}
    (tmp_path / "key.sh").write_text(f"echo >> {tmp_path}/runs; echo '{json.dumps(key)}'")
    return f"credential_process = sh {tmp_path}/key.sh\n"


def use(objects):
    async def run():
        assert await objects.create("run/a", b"bytes")
        await objects.abort_uploads("run", lambda _: True)

    asyncio.run(run())


def test_a_job_and_its_archive_need_only_a_profile(write_profile, bucket, tmp_path):
    write_profile(STATIC)
    with Hosted(bucket, tmp_path / "logs") as store, store.launch("run", 2, archive=f"{bucket}-archive") as job:
        job.commit(1)
    with Hosted(f"{bucket}-archive", tmp_path / "logs") as archive:
        archive.assert_restores("run", 1)


def test_a_profile_may_assume_a_role(write_profile, bucket):
    write_profile(f"role_arn = arn:aws:iam::123456789012:role/any\nsource_profile = base\n[profile base]\n{STATIC}")
    source = ProfileCredentials(with_profile(os.environ))()
    assert source["token"] and source["access_key_id"] != KEY
    use(open_objects(bucket))


def test_a_role_takes_its_region_from_the_variable(write_profile, tmp_path, monkeypatch):
    write_profile(f"role_arn = arn:aws:iam::123456789012:role/any\nsource_profile = base\n[profile base]\n{STATIC}")
    (config := tmp_path / "config").write_text(config.read_text().replace("region = us-east-1\n", ""))
    monkeypatch.setenv("AWS_REGION", "us-east-1")
    assert ProfileCredentials(with_profile(os.environ))()["token"]


def test_complete_variables_need_no_profile(bucket, tmp_path, monkeypatch):
    (config := tmp_path / "config").write_text("not a profile")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config))
    use(open_objects(bucket))


@pytest.mark.parametrize(
    ("answer", "error"), [((403, "AccessDenied"), AuthenticationError), ((503, "Busy"), UnavailableError)]
)
def test_an_error_of_sts_is_final_or_passing(write_profile, bucket, s3_server, monkeypatch, answer, error):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    with S3Proxy(s3_server.port) as proxy:
        proxy.meddle = lambda *_: answer
        role = "role_arn = arn:aws:iam::123456789012:role/any\nsource_profile = base\n"
        write_profile(f"{role}[profile base]\n{STATIC}", proxy.endpoint)
        with pytest.raises(error, match=r"The AWS profile .* AssumeRole"):
            use(open_objects(bucket, 0))


def test_a_program_is_asked_again_only_before_its_key_expires(write_profile, tmp_path):
    for hours, runs in (1, 1), (0, 2):
        expiry = datetime.now(UTC) + timedelta(hours=hours)
        write_profile(program_that_prints_a_key(tmp_path, Expiration=(expiry + timedelta(hours=1)).isoformat()))
        (tmp_path / "runs").write_text("")
        (source := ProfileCredentials(with_profile(os.environ)))()
        source._renew_at -= timedelta(hours=1)
        assert source()["access_key_id"] == KEY and len((tmp_path / "runs").read_text()) == runs


def test_a_key_that_is_mended_in_the_file_is_used_at_once(write_profile, bucket):
    def works():
        try:
            return use(objects) is None
        except AuthenticationError:
            return False

    write_profile(STATIC.replace(SECRET, "expired"))
    objects = open_objects(bucket)
    assert not works()
    write_profile(STATIC)
    eventually(works)


def test_an_agent_runs_no_program_of_a_file_that_only_a_message_names(write_profile, bucket, tmp_path, monkeypatch):
    write_profile(program_that_prints_a_key(tmp_path))
    variables = access_variables(bucket)
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    with pytest.raises(AuthenticationError, match="gives no credentials"):
        use(open_objects(bucket, variables=variables))
    assert not (tmp_path / "runs").exists()


def test_variables_go_before_the_profile_and_another_endpoint_gets_another_agent(write_profile, bucket):
    write_profile(STATIC)
    own = {"AWS_ACCESS_KEY_ID": "own", "AWS_DEFAULT_REGION": "own", "AWS_ENDPOINT_URL": "http://127.0.0.1:1"}
    assert with_profile(own | {"AWS_CONFIG_FILE": "config", "AWS_PROFILE": "lab"}) == own
    token = host_token(bucket)
    write_profile(STATIC, "http://127.0.0.1:1")
    assert host_token(bucket) != token


def test_an_option_of_the_client_may_stand_beside_a_profile(write_profile, bucket, monkeypatch):
    """obstore takes this from the environment, but panics if it is given as a setting of the store."""
    write_profile(STATIC)
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    use(open_objects(bucket))


def test_a_profile_that_does_not_exist_is_named(write_profile, bucket):
    with pytest.raises(InvalidInputError, match=r"profile \(lab\) could not be found"):
        open_objects(bucket)


@pytest.mark.parametrize("has_profile", [False, True])
def test_botocore_is_loaded_only_for_a_profile_of_an_s3_store(bucket, tmp_path, monkeypatch, has_profile):
    if has_profile:
        (tmp_path / "config").write_text("[default]\nregion = us-east-1\n")
        monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    program = (
        "import sys, shardline.daemon.agent as agent; store = sys.argv[1]; agent.host_token(store); "
        "agent.open_objects(store, variables=agent.take_access_variables(store)); sys.exit('botocore' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", program, tmp_path if has_profile else bucket], check=True)
