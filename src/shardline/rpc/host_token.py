"""The token that a worker and its agent share. With a store of servers it is the job token.

A folder or a bucket has none, and an agent uses the storage on its workers' behalf. So their token is derived from a
key that only their user can read, and from all that decides what the storage is and allows. A worker that differs in
any of that cannot call the agent, and starts its own.
"""

import contextlib
import hmac
import os
from collections.abc import Mapping
from pathlib import Path

from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.objects import layout, profiles
from shardline.objects.address import has_servers, is_folder
from shardline.objects.mounts import mount_of
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment
from shardline.rpc.users_key import keep_key, key_path, users_key
from shardline.runtime.files import make_durable_directory

AGENT_TOKEN_VARIABLE = "SHARDLINE_AGENT_TOKEN"
"""Takes the place of the derived token, for a service agent that lives in another container than its workers."""

_PROVIDERS = {"s3": ("AWS_",), "gs": ("GOOGLE_", "SERVICE_ACCOUNT"), "az": ("AZURE_", "IDENTITY_")}
_ACCESS = (
    "KEY",
    "TOKEN",
    "SECRET",
    "CREDENTIAL",
    "ACCOUNT",
    "ROLE",
    "CLIENT",
    "TENANT",
    "SIGNATURE",
    "REGION",
    "PROFILE",
    "CONFIG_FILE",
)
_PLACE = ("ENDPOINT", "ACCOUNT_NAME", "BASE_URL")
"""The variables with these words say which server has the bucket. Others, such as AWS_BATCH_JOB_ID, do not matter."""
_TERMS = ("SERVER_SIDE_ENCRYPTION", "REQUEST_PAYER")
"""A bucket may refuse requests without these. Where a job does not set them, its agent's own apply."""
_FILES = (
    *("AWS_CA_BUNDLE", "AWS_CONFIG_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "AWS_SHARED_CREDENTIALS_FILE"),
    *("AWS_WEB_IDENTITY_TOKEN_FILE", "AZURE_FEDERATED_TOKEN_FILE", "GOOGLE_APPLICATION_CREDENTIALS"),
    *("GOOGLE_SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT_PATH", "SERVICE_ACCOUNT", "SSL_CERT_FILE"),
)


def host_token(store: str, is_agent: bool = False) -> str:
    """`store` is canonical. A missing folder is made. An agent goes on to keep the key that its token comes from."""
    if has_servers(store):
        return job_token(token_from_environment())
    if named := os.environ.get(AGENT_TOKEN_VARIABLE):
        return job_token(named)
    access = _folder_access(store) if is_folder(store) else _variables(store, _ACCESS + _PLACE)
    key = _users_key()
    if is_agent:
        keep_key(key)
    return _derive(key, access)


def token_of_folder_now(store: str) -> str | None:
    """What a worker would derive if it started now. That changes as the folder is mounted, or is made anew."""
    with contextlib.suppress(OSError):
        return _derive(_users_key(), _access_to(store))
    return None


def _derive(key: bytes, access: object) -> str:
    return job_token(hmac.digest(key, repr(access).encode(), "sha256").hex())


def refusal_to_write(store: str, run: str, is_archive: bool = False) -> ShardlineError | None:
    """What the storage would say to this process's own proof of write access, or None if it has nothing against it.

    One agent serves all runs of a folder, so the derived token says nothing of the right to one of them. A process that
    is given the agent's token is given its rights too, and need not even see the folder. No token says
    anything of an archive, so there the folder in which the run would be made counts too.
    """
    if not is_folder(store) or os.environ.get(AGENT_TOKEN_VARIABLE):
        return None
    above = Path(store, run).parents if is_archive else ()
    folder = next(filter(os.path.isdir, (Path(store, layout.proofs(run)), Path(store, run), *above)), None)
    if folder and not os.access(folder, os.W_OK | os.X_OK, effective_ids=True):
        text = f"Cannot write to the folder {Path(store, run)}"
        with contextlib.suppress(OSError):  # the folder has gone meanwhile, or its mount fails
            if os.statvfs(folder).f_flag & os.ST_RDONLY:
                return StorageError(f"{text}: Read-only file system. Mount it for writing.")
            return AuthenticationError(f"{text}: Permission denied. Check the owner and the mode of {folder}.")
    return None


def token_variable(store: str) -> str:
    return "SHARDLINE_TOKEN" if has_servers(store) else AGENT_TOKEN_VARIABLE


def lasting_identity(store: str, token: str) -> object:
    """What tells two stores of one address apart, and outlasts a change of credentials or a reboot."""
    return job_token(token) if has_servers(store) else _variables(store, _PLACE)


def access_variables(store: str) -> dict[str, str]:
    """They keep their order, since the last of two names for one setting counts."""
    return _named(_settings(store), store, _ACCESS + _PLACE + _TERMS)


def absolute_paths() -> dict[str, str]:
    """The variables that name files for a bucket's client, in a form that holds in an agent's working folder too."""
    return {name: os.path.abspath(os.path.expanduser(path)) for name in _FILES if (path := os.environ.get(name))}


def take_access_variables(store: str) -> dict[str, str]:
    """Return the store's, and remove every provider's from the environment. Call this before any thread reads it.

    obstore reads from there whatever it is not given, and would mix an agent's endpoint or key with a job's.
    """
    own = access_variables(store)
    for provider in _PROVIDERS:
        for name in _named(os.environ, provider, _ACCESS + _PLACE).keys() - profiles.FILES.keys():
            del os.environ[name]
    return own


def _folder_access(folder: str) -> object:
    """One path can name different folders in two containers, or be read-only in one."""
    with contextlib.suppress(OSError):  # the agent meets the same error, and explains it
        if not os.path.isdir(folder):
            make_durable_directory(Path(folder))
        return _access_to(folder)
    return None


def _access_to(folder: str) -> object:
    return mount_of(folder).source, os.stat(folder).st_ino, os.access(folder, os.W_OK)


def _variables(store: str, words: tuple[str, ...]) -> list[tuple[str, str]]:
    return sorted(_named(_settings(store), store, words).items())


def _settings(store: str) -> dict[str, str]:
    variables = os.environ | absolute_paths()
    return profiles.with_profile(variables) if store.startswith("s3:") else variables


def _named(variables: Mapping[str, str], store: str, words: tuple[str, ...]) -> dict[str, str]:
    of_provider = (name for name in variables if name.startswith(_PROVIDERS.get(store[:2], ())))
    return {name: variables[name] for name in of_provider if any(word in name for word in words)}


def _users_key() -> bytes:
    try:
        return users_key()
    except OSError as error:
        raise AuthenticationError(
            f"Workers and their agent know each other by {key_path()}, which cannot be used: {error.strerror}. Mend "
            f"that, or set {AGENT_TOKEN_VARIABLE} to a random secret that all workers of the host share."
        ) from None
