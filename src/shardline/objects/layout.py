"""Where things lie in a folder or a bucket. No run's name begins with a dot, so none meets the store's own names."""

MARKER = ".shardline"


def probe(token: str) -> str:
    return f"{MARKER}-probe-{token}"


def voucher(kind_of_mount: str) -> str:
    return f"{MARKER}-trusts-{kind_of_mount}"


def records(run: str) -> str:
    return f"{run}/records"


def proofs(run: str) -> str:
    return f"{run}/proofs"


def readers(run: str) -> str:
    return f"{run}/readers"


def hosts(run: str) -> str:
    return f"{run}/hosts"


def saves(run: str) -> str:
    return f"{run}/saves"


def save(run: str, serial: int) -> str:
    return f"{saves(run)}/{serial}"


def segment(run: str, serial: int, segment_id: int) -> str:
    return f"{save(run, serial)}/{segment_id:016x}"
