"""Does to a node's disk what a leader would."""

from shardline.format.store import RecordCopy, Term
from shardline.node.disk import Disk
from shardline.protocol.node_api import Lead

TERM = Term(1, 11)


def lead(disk: Disk, term: Term = TERM, store_id: str = "store", former_ids: tuple[str, ...] = ()) -> Lead:
    disk.records.check_files()
    disk.records.take_term(taken := Lead(term, store_id, disk.records.origin().life), former_ids)
    return taken


def keep(disk: Disk, record_copy: RecordCopy) -> None:
    """Store a run's record, and then say that a majority has it."""
    disk.records.keep(lead(disk, store_id=record_copy.store_id), record_copy)
    disk.delete_dead(TERM, {record_copy.run: record_copy.serials})
