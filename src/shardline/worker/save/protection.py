"""Says in the job's log what its snapshots are protected against. The host with the lowest footing decides that."""

import logging

from shardline.protocol.coordinator_api import DiskUse

_MORE = "Give the job more memory or a larger SHARDLINE_MEMORY_BUDGET"


def describe_protection(use: DiskUse, wants_mirror: bool, has_one_host: bool) -> tuple[int, str]:
    """Return the level and the line. It is a warning if memory or a disk has cost the job some protection."""
    is_mirrored = wants_mirror and not has_one_host
    failures = "a crash of the workers" + (" and the loss of a host" if is_mirrored else ", but not the loss of a host")
    if DiskUse.LACKING in use:
        return logging.WARNING, (
            "Some host has no room to hold snapshots, in memory or on its disk, so they are only staged. The newest "
            "survives a crash of the workers, unless that comes in the middle of a copy. That, or the loss of a host, "
            f"goes back to the last commit. {_MORE}, or name a disk with room in SHARDLINE_SPILL_DIR."
        )
    if use & (DiskUse.NEEDED | DiskUse.ARENAS):
        return logging.WARNING, (
            "Some host has too little memory to hold snapshots there, so it uses its disk, as often as "
            f"SHARDLINE_DISK_WRITES allows. The newest that was written survives {failures}. One that is only staged "
            "survives a crash of the workers until some host begins its next copy."
        )
    if DiskUse.FAILED in use:
        return logging.WARNING, (
            "Some host could not write a snapshot to SHARDLINE_LOCAL_DIR, and its agent's log says why. While that "
            f"lasts, a kill of the agents may go back to the last commit. The newest snapshot survives {failures}."
        )
    return logging.INFO, f"Snapshots stay in the hosts' memory. The newest survives {failures}."
