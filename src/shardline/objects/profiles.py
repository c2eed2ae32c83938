"""AWS's profiles, as botocore reads them. It is slow to load, so it is loaded only where there is a profile.

A profile's settings become the variables that obstore knows. Its credentials come from a child process, since botocore
reads the environment, and an agent also works with other jobs' variables.
"""

import json
import os
import subprocess
import sys
import threading
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

from shardline.errors import InvalidInputError

FILES = {"AWS_CONFIG_FILE": "~/.aws/config", "AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials"}
REFUSED, FAILED = "The AWS profile gives no credentials", "The AWS profile could not get credentials"
"""How the errors begin. Only after the second may another try help."""

_NAMES = ("AWS_DEFAULT_PROFILE", "AWS_PROFILE")
_REGIONS = {"AWS_REGION", "AWS_DEFAULT_REGION"}
_ENDPOINTS = {"AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"}
_SOURCES = {"aws_access_key_id", "credential_process", "login_session", "role_arn", "sso_session", "sso_start_url"}
_LOOK, _NEXT_TRY, _RENEWAL = timedelta(seconds=1), timedelta(seconds=10), timedelta(minutes=5)
_NEVER = datetime.max.replace(tzinfo=UTC)
_CHILD_SECONDS = 60


def with_profile(variables: Mapping[str, str]) -> dict[str, str]:
    """Add what the profile says and these do not. The result names the profile only if the credentials are there."""
    found = {name: value for name, value in variables.items() if name not in (*FILES, *_NAMES)}
    files, name = _files(variables), next(filter(None, map(variables.get, _NAMES)), None)
    has_key = bool(found.get("AWS_ACCESS_KEY_ID"))
    has_region, has_endpoint = (bool(found.keys() & each) for each in (_REGIONS, _ENDPOINTS))
    has_files = any(map(os.path.isfile, files.values()))
    if (has_key and has_region and has_endpoint) or (not has_files and (has_key or not name)):
        return found
    from botocore.configprovider import ConfiguredEndpointProvider
    from botocore.exceptions import BotoCoreError
    from botocore.session import Session

    session = Session()
    for setting, value in zip(("config_file", "credentials_file", "profile"), (*files.values(), name), strict=True):
        session.set_config_variable(setting, value)
    try:
        profile = session.get_scoped_config()
        endpoint = ConfiguredEndpointProvider(session.full_config, profile, "s3", environ={}).provide()
        ignores_endpoint = session.get_config_variable("ignore_configured_endpoint_urls")
    except BotoCoreError as error:
        raise InvalidInputError(f"AWS's profiles cannot be used: {error}.") from None
    if profile.get("region") and not has_region:
        found["AWS_REGION"] = profile["region"]
    if endpoint and not (ignores_endpoint or has_endpoint):
        found["AWS_ENDPOINT_URL_S3"] = endpoint
    if _SOURCES & profile.keys() and not has_key:
        found |= files | ({"AWS_PROFILE": name} if name else {})
    return found


def additions() -> dict[str, str]:
    """What this process's profile adds to the environment, which obstore reads by itself."""
    found = with_profile(os.environ)
    return {name: found[name] for name in found if name not in os.environ or name in (*FILES, *_NAMES)}


def _files(variables: Mapping[str, str]) -> dict[str, str]:
    return {name: os.path.abspath(os.path.expanduser(variables.get(name) or usual)) for name, usual in FILES.items()}


class ProfileCredentials:
    """A provider for obstore. It asks anew before they expire, and when the profile's files have changed."""

    refresh_threshold = timedelta(0)

    def __init__(self, variables: Mapping[str, str]) -> None:
        self._variables, self._lock = variables, threading.Lock()
        self._found: dict[str, Any] = {}
        self._changed_at: list[float] = []
        self._renew_at = self._expires_at = _NEVER

    def __call__(self) -> Any:
        with self._lock:
            changed_at = [os.path.getmtime(each) for each in _files(self._variables).values() if os.path.exists(each)]
            if not self._found or changed_at != self._changed_at:
                self._renew()
                self._changed_at = changed_at
            elif datetime.now(UTC) > self._renew_at:
                try:
                    self._renew()
                except OSError:  # The key in hand is good until it expires.
                    if (now := datetime.now(UTC)) >= self._expires_at - _LOOK:
                        raise
                    self._renew_at = now + min(_NEXT_TRY, (self._expires_at - now) / 2)
            return self._found | {"expires_at": datetime.now(UTC) + _LOOK}

    def _renew(self) -> None:
        self._found, self._renew_at, self._expires_at = self._ask(), _NEVER, _NEVER
        if expiry := self._found.pop("expiry"):
            self._expires_at = datetime.fromisoformat(expiry)
            self._renew_at = self._expires_at - min(_RENEWAL, (self._expires_at - datetime.now(UTC)) / 2)

    def _ask(self) -> dict[str, Any]:
        """A message may name another process's files, and no message may make us run a program."""
        command = [sys.executable, "-P", "-m", __name__, *["own"] * (_files(self._variables) == _files(os.environ))]
        try:
            done = subprocess.run(
                command,
                env={**os.environ, **self._variables},
                input="",
                capture_output=True,
                text=True,
                timeout=_CHILD_SECONDS,
            )
        except subprocess.TimeoutExpired:
            raise OSError(f"{FAILED} in {_CHILD_SECONDS} s") from None
        if done.returncode:
            raise OSError(done.stdout.strip() or f"{FAILED}: {done.stderr.strip()[-300:]}")
        return dict(json.loads(done.stdout))


def _print_credentials(may_run_programs: bool) -> None:
    from botocore import exceptions
    from botocore.session import Session

    try:
        session = Session()
        session.set_config_variable("region", os.environ.get("AWS_REGION") or session.get_config_variable("region"))
        for profile in () if may_run_programs else session.full_config["profiles"].values():
            profile.pop("credential_process", None)
        for machines_own in "container-role", "iam-role":
            session.get_component("credential_provider").remove(machines_own)
        if (credentials := session.get_credentials()) is None:
            raise exceptions.NoCredentialsError
        key, expiry = credentials.get_frozen_credentials(), getattr(credentials, "_expiry_time", None)
    except (exceptions.BotoCoreError, exceptions.ClientError) as error:
        answer = getattr(error, "response", None) or {}
        is_passing = (
            isinstance(error, exceptions.ConnectionError | exceptions.HTTPClientError)
            or answer.get("ResponseMetadata", {}).get("HTTPStatusCode", 0) >= 429
            or any(word in str(error) for word in ("Throttl", "InvalidIdentityToken", "IDPCommunicationError"))
        )
        print(f"{FAILED if is_passing else REFUSED}: {' '.join(str(error).split())}")
        sys.exit(1)
    found = {"access_key_id": key.access_key, "secret_access_key": key.secret_key, "token": key.token}
    print(json.dumps(found | {"expiry": expiry and expiry.isoformat()}))


if __name__ == "__main__":
    _print_credentials(may_run_programs=sys.argv[1:] == ["own"])
