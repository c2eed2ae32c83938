"""Every error that Shardline raises on purpose. Each also extends the builtin that a caller would catch."""


class ShardlineError(Exception):
    """The base of all our errors."""


class InvalidInputError(ShardlineError, ValueError):
    """The caller's state or options are wrong. Trying again will not help."""


class NotFoundError(ShardlineError, LookupError):
    """The step or tensor that was asked for is not in the store."""


class LaunchError(ShardlineError):
    """The workers of a launch do not fit together, or a newer launch has taken the run."""


class NotSavedError(ShardlineError):
    """A save was skipped or has failed, and the program has not learnt that from an `Outcome`."""


class RefusedError(ShardlineError):
    """Doing what the operator asks would break a promise."""


class PinExpiredError(ShardlineError):
    """A restore outlived the pin on its checkpoint."""


class StagingError(ShardlineError, MemoryError):
    """The host has too little memory for the local copy."""


class UnavailableError(ShardlineError, ConnectionError):
    """A server gave no answer. What was asked of it may or may not have happened."""


class StandbyError(UnavailableError):
    """The coordinator that was asked does not lead, but is in touch with the leader and would relay the request."""


class AuthenticationError(ShardlineError, PermissionError):
    """A token or a certificate is missing or wrong, or does not allow what was asked."""


class VersionError(ShardlineError):
    """A peer or a stored checkpoint is of a version that this release does not know."""


class DataLossError(ShardlineError):
    """Too few intact fragments are within reach to give the right bytes."""


class StorageError(ShardlineError):
    """A store's folder or bucket is missing, full, read-only or unfit. Somebody must act before another try."""

    def __init__(
        self, *args: object, is_of_the_mount: bool = False, is_full: bool = False, is_absent: bool = False
    ) -> None:
        super().__init__(*args)
        self.is_full, self.is_absent = is_full, is_absent
        self.is_of_the_mount = is_of_the_mount or is_absent
        """Whether this process finds the folder gone or read-only, as other hosts may not."""


class DiskError(ShardlineError):
    """A storage node could not write or read its disk."""


class BadInodeError(DiskError):
    """A node's file system is damaged where a fragment would have to go. The rest of its disk is well."""


class InternalError(ShardlineError):
    """An agent or a server met an exception that it did not expect. Its log has the traceback."""


class CatalogLostError(ShardlineError):
    """The catalog knows less than the storage nodes, and must be recovered before it is believed."""
