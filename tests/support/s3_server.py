"""A real S3 server, MinIO, on loopback. The fixtures `bucket` and `place` give a test a prefix on one."""

import json
import os
import secrets
import shutil
import subprocess
import sys
import time
import unittest
import urllib.parse
import urllib.request
from pathlib import Path
from xml.etree import ElementTree

from shardline.local.ports import HOST, Ports

BUCKET, KEY, SECRET = "checkpoints", "tester", "not-a-secret"
_START_SECONDS = 60


def find_program(name):
    if found := shutil.which(name, path=os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])):
        return found
    raise unittest.SkipTest(f"This needs `{name}`. `make test` installs it if it finds micromamba or npm.")


class S3Server:
    def __init__(self, folder: Path, host=HOST):
        self.folder, self._ports, self.process = folder, Ports(), None
        self.host, self.port = host, self._ports.claim_any()
        self.endpoint = f"http://{host}:{self.port}"
        self.env = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def __enter__(self):
        (self.folder / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill()
        self._ports.close()

    def new_address(self):
        return f"s3://{BUCKET}/{secrets.token_hex(4)}"

    def start(self):
        settings = {"ROOT_USER": KEY, "ROOT_PASSWORD": SECRET, "BROWSER": "off", "UPDATE": "off"}
        command = [
            find_program("minio"),
            "server",
            "--quiet",
            "--address",
            f"{self.host}:{self.port}",
            self.folder / "data",
        ]
        with open(self.folder / "minio.log", "a") as log:
            env = {"HOME": str(self.folder), **{f"MINIO_{name}": value for name, value in settings.items()}}
            self.process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        deadline = time.monotonic() + _START_SECONDS
        while not self._is_ready():
            is_starting = self.process.poll() is None and time.monotonic() < deadline
            assert is_starting, (self.folder / "minio.log").read_text()
            time.sleep(0.05)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def _is_ready(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            opener.open(f"{self.endpoint}/minio/health/cluster", timeout=5).close()
        except OSError:
            return False
        return True

    def key_that_may_only_read(self):
        """Return the variables of a temporary key, which MinIO's own STS makes."""
        rights = {"Effect": "Allow", "Action": ["s3:GetObject", "s3:ListBucket"], "Resource": ["arn:aws:s3:::*"]}
        policy = json.dumps({"Version": "2012-10-17", "Statement": [rights]})
        body = urllib.parse.urlencode({"Action": "AssumeRole", "Version": "2011-06-15", "Policy": policy})
        signed = ["--aws-sigv4", "aws:amz:us-east-1:sts", "--user", f"{KEY}:{SECRET}"]
        command = [find_program("curl"), "-sSf", "--noproxy", "*", *signed, "--data", body, f"{self.endpoint}/"]
        answer = ElementTree.fromstring(subprocess.check_output(command, timeout=_START_SECONDS))
        fields = {
            "ACCESS_KEY_ID": "AccessKeyId",
            "SECRET_ACCESS_KEY": "SecretAccessKey",
            "SESSION_TOKEN": "SessionToken",
        }
        return {f"AWS_{name}": answer.findtext(f".//{{*}}{tag}") for name, tag in fields.items()}
