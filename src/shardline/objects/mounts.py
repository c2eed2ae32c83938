"""What the kernel says of the mount on which a folder lies."""

import os
from pathlib import Path
from typing import NamedTuple

from shardline.objects import layout

_EXCLUSIVE_FUSE = ("fuse.ceph-fuse", "fuse.juicefs")
"""These make each name by one transaction of their metadata service. Others may judge by the host's own cache."""
_LOCAL = ("btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs")
_MOUNTS, _BOOT = Path("/proc/self/mountinfo"), Path("/proc/sys/kernel/random/boot_id")


class Mount(NamedTuple):
    """A bucket's is empty."""

    kind: str = ""
    source: str = ""
    """What is mounted. Unlike the device's number, it is the same after a remount."""
    cache: str = ""
    """Tells this mount from all others on any host, if two of them could both create one name. Otherwise empty."""

    @property
    def is_local(self) -> bool:
        return self.kind in _LOCAL

    def why_only_one_host(self, folder: str) -> str:
        return (
            f"Only one host may write to {folder}, since two mounts of the type {self.kind} may both create one name, "
            f"which loses commits. If yours cannot, vouch for it: `touch {folder}/{layout.voucher(self.kind)}`."
        )


def mount_of(folder: str) -> Mount:
    device = os.stat(folder).st_dev
    number = f"{os.major(device)}:{os.minor(device)}"
    for line in _MOUNTS.read_text(errors="replace").split("\n"):
        if line.split(" ")[2:3] == [number]:
            kind, source, options = line.partition(" - ")[2].split(" ", 2)
            if kind.startswith("nfs"):  # A container's bind mount shows a longer path on the server.
                source = source.partition(":/")[0]
            elif kind == "overlay":
                source = "".join(each for each in options.split(",") if each.startswith("upperdir=")) or number
            elif kind == "tmpfs":
                source = number
            is_in_doubt = kind.partition(".")[0] == "fuse" and kind not in _EXCLUSIVE_FUSE
            if is_in_doubt and not Path(folder, layout.voucher(kind)).exists():
                return Mount(kind, source, f"{_BOOT.read_text().strip()} {number}")
            return Mount(kind, source)
    return Mount("", number)  # A subvolume of btrfs has a number of its own.
