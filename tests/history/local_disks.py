"""What the hosts' own disks hold, and what may happen to them."""

import contextlib
import random
import shutil
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from history import record
from shardline.agent.save import files
from shardline.errors import ShardlineError

KILL, HARM = "kill hosts", "sick local disk"


def complete_snapshots(disks: Iterable[Path]) -> list[record.OnDisks]:
    ranks, sizes = defaultdict[tuple[int, int], set[int]](set), dict[int, int]()
    for path in (each for disk in disks for each in disk.glob("*/*/part-*/description")):
        with contextlib.suppress(ShardlineError, OSError):
            found = files.unpack(path.read_bytes(), files.Description)
            launch = int(found.standing.launch.token.split("-")[1])
            ranks[launch, found.standing.status.attempt.step].update(found.seal.summary.ranks)
            sizes[launch] = found.standing.members[0].world_size
    return [record.OnDisks(launch, step) for (launch, step), some in ranks.items() if len(some) == sizes[launch]]


def harm(disk: Path, draw: random.Random) -> None:
    """Empty it, or damage one of its files."""
    with contextlib.suppress(OSError):
        if draw.random() < 0.3:
            for folder in disk.glob("local*"):
                shutil.rmtree(folder, ignore_errors=True)
        elif paths := sorted(each for each in disk.glob(f"*{record.SNAP}/**/*") if each.is_file()):
            with draw.choice(paths).open("r+b") as file:
                file.truncate(1) if draw.random() < 0.3 else file.write(b"\xa5" * 64)
