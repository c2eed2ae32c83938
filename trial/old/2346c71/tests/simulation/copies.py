"""Makes a node's disk look as if it had been through a rehearsal on a copy of the store."""

from random import Random

import msgspec
from msgspec.msgpack import decode, encode

from shardline.coordinator.records import lineage
from shardline.format.checksums import with_crc, without_crc
from shardline.format.records import STORE_KEY, TERM_SHIFT, RecordCopy, Run, Term
from simulation.cluster import ROOT
from simulation.disk import Folder

COPY = "node of a copy"
"""The name of the fault, and of the process that runs on such a disk."""


def rehearsed(disk: Folder, random: Random) -> Folder | None:
    """The copy has had a leader of its own, which has retired every real checkpoint. None if it has no run yet."""
    copy = disk.after_power_cut()
    files = [file for path, file in copy.durable_files() if path.startswith(f"{ROOT}/notes/") and not file.is_rotten]
    record_copies = [decode(without_crc(file.data) or b"", type=RecordCopy) for file in files]
    if len(record_copies) < 2 or all(note.key != STORE_KEY for note in record_copies):
        return None
    term = Term(max(note.term.number for note in record_copies) + random.randint(1, 3), random.getrandbits(63) | 1)
    for file, note in zip(files, record_copies, strict=True):
        new = msgspec.structs.replace(note, version=term.number << TERM_SHIFT, term_id=term.id)
        if note.key == STORE_KEY:
            new = msgspec.structs.replace(new, lineage=lineage.extend(note.lineage, term))
        else:
            run = decode(note.body, type=Run)
            run = Run(run.name, next_epoch=run.next_epoch + 100, next_serial=run.next_serial + 100)
            new = RecordCopy(note.store_id, note.key, new.version, encode(run), run.next_serial, term_id=term.id)
            new = msgspec.structs.replace(new, commit_term=term, is_term_known=True)
        file.data = with_crc(encode(new))
    return copy
