"""The token that a worker and its agent share. With a store of servers it is the job token.

A folder or a bucket has none, and an agent uses the storage on its workers' behalf. So their token is derived from a
key that only their user can read, and from all that decides what the storage is and allows. A worker that differs in
any of that cannot call the agent, and starts its own.
"""

import contextlib
import hmac
import os
import secrets
import stat
import tempfile
from pathlib import Path

from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.objects import layout
from shardline.objects.address import has_servers, is_folder
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment
from shardline.runtime.files import make_durable_directory

AGENT_TOKEN_VARIABLE = "SHARDLINE_AGENT_TOKEN"
"""Takes the place of the derived token, for a service agent that lives in another container than its workers."""

_KEYS = Path("/dev/shm")
_KEY_BYTES = 32
_PROVIDERS = {"s3": ("AWS_",), "gs": ("GOOGLE_", "SERVICE_ACCOUNT"), "az": ("AZURE_", "IDENTITY_")}
_ACCESS = ("KEY", "TOKEN", "SECRET", "CREDENTIAL", "ACCOUNT", "ROLE", "CLIENT", "TENANT", "SIGNATURE", "REGION")
_PLACE = ("ENDPOINT", "ACCOUNT_NAME", "BASE_URL")
"""The variables with these words say which server has the bucket. Others, such as AWS_BATCH_JOB_ID, do not matter."""
_TERMS = ("SERVER_SIDE_ENCRYPTION", "REQUEST_PAYER")
"""A bucket may refuse requests without these. Where a job does not set them, its agent's own apply."""


def host_token(store: str) -> str:
    """`store` is canonical. A missing folder is made."""
    if has_servers(store):
        return job_token(token_from_environment())
    if named := os.environ.get(AGENT_TOKEN_VARIABLE):
        return job_token(named)
    access = _folder_access(store) if is_folder(store) else _variables(store, _ACCESS + _PLACE)
    return job_token(hmac.digest(_users_key(), repr(access).encode(), "sha256").hex())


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
    found = dict(_variables(store, _ACCESS + _PLACE + _TERMS))
    return {name: found[name] for name in os.environ if name in found}


def take_access_variables(store: str) -> dict[str, str]:
    """Return the store's, and remove every provider's from the environment. Call this before any thread starts.

    obstore reads from there whatever it is not given, and would mix an agent's endpoint or key with a job's.
    """
    own = access_variables(store)
    for provider in _PROVIDERS:
        for name, _ in _variables(provider, _ACCESS + _PLACE):
            del os.environ[name]
    return own


def _folder_access(folder: str) -> object:
    """One path can name different folders in two containers, or be read-only in one."""
    with contextlib.suppress(OSError):  # the agent meets the same error, and explains it
        if not os.path.isdir(folder):
            make_durable_directory(Path(folder))
        status = os.stat(folder)
        return status.st_dev, status.st_ino, os.access(folder, os.W_OK)
    return None


def _variables(store: str, words: tuple[str, ...]) -> list[tuple[str, str]]:
    providers = (each for each in os.environ.items() if each[0].startswith(_PROVIDERS.get(store[:2], ())))
    return sorted((name, value) for name, value in providers if any(word in name for word in words))


def _users_key() -> bytes:
    path = _KEYS / f"shardline-key-{os.geteuid()}"
    try:
        if not os.path.lexists(path):
            with tempfile.NamedTemporaryFile(dir=_KEYS, buffering=0) as new, contextlib.suppress(FileExistsError):
                new.write(secrets.token_bytes(_KEY_BYTES))
                os.link(new.name, path)
        with open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
            status, key = os.fstat(file.fileno()), file.read(_KEY_BYTES)
        if status.st_uid == os.geteuid() and not stat.S_IMODE(status.st_mode) & 0o077 and len(key or b"") == _KEY_BYTES:
            return key
        trouble = "it is not a key that only this user can open"
    except OSError as error:
        trouble = str(error.strerror)
    raise AuthenticationError(
        f"Workers and their agent know each other by {path}, which cannot be used: {trouble}. Mend that, or set "
        f"{AGENT_TOKEN_VARIABLE} to a random secret that all workers of the host share."
    )
