"""How long a node takes to serve after a restart, with a real count of files and a cold cache.

    python benchmarks/node_restart.py --files-per-save 400

The files are sparse, and of the size that a 5 TB save gives them. They lie in an ext4 image, which is mounted anew to
empty the caches. That takes root. Without it they lie in a plain folder, and `is_cold` is false. Prints a line of JSON.
"""

import asyncio
import contextlib
import json
import os
import random
import secrets
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import typer

from shardline.errors import UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import SECTION_BYTES
from shardline.local.ports import HOST, Ports
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, GetRecords, NodeReport, PollNode
from shardline.rpc.client import Client

SIZE = 59 * SECTION_BYTES
_OPEN_DISK = "import sys, pathlib, shardline.node.disk as d; d.Disk(pathlib.Path(sys.argv[1]))"


def fill(root: Path, runs: int, kept_per_run: int, files_per_save: int) -> Fragment:
    """Return a fragment of the last save."""
    subprocess.run([sys.executable, "-c", _OPEN_DISK, root], check=True)
    for save in (SaveId(f"run-{run}", serial) for serial in range(1, kept_per_run + 1) for run in range(runs)):
        (folder := root / f"saves/{save.run}/{save.serial}").mkdir(parents=True)
        for _ in range(files_per_save):
            segment = Segment(random.getrandbits(63), SIZE, 8, 2)
            with open(f"{folder}/{segment.id:016x}-{SIZE}-8+2.0", "wb", buffering=0) as file:
                file.truncate(segment.fragment_size)
    return Fragment(save, segment, 0)


async def until_serving(address: str, token: str, fragment: Fragment, started: float) -> dict[str, float]:
    """Ask as a leader does when a restore needs the save, read from the save, and then hear of all the others."""
    with contextlib.closing(Client(token)) as client:
        while True:
            with contextlib.suppress(UnavailableError):
                page = (await client.call(address, PollNode(wanted=[fragment.save]), NodeReport)).page
                break
            assert time.monotonic() - started < 300, "the node does not start"
            await asyncio.sleep(0.02)
        into = memoryview(bytearray(fragment.segment.records_size([0])))
        await client.call(address, GetRecords(fragment, (0,)), Done, into=into)
        serving, listed = (
            time.monotonic() - started,
            {save_listing.save for save_listing in page.save_listings if save_listing.holding},
        )
        assert fragment.save in listed
        while not page.is_last:
            page = (await client.call(address, PollNode(page.cursor), NodeReport)).page
            listed |= {save_listing.save for save_listing in page.save_listings if save_listing.holding}
        return {"serving_seconds": serving, "all_listed_seconds": time.monotonic() - started, "saves": len(listed)}


def main(files_per_save: int = 400, runs: int = 20, kept_per_run: int = 25) -> None:
    with TemporaryDirectory(prefix="shardline-") as folder, contextlib.ExitStack() as stack:
        image, mounted, files = Path(folder, "image"), Path(folder, "mounted"), runs * kept_per_run * files_per_save
        mounted.mkdir()
        mount = f"mount -o loop {image} {mounted}"
        make = f"truncate -s 2G {image} && mkfs.ext4 -q -b 4096 -N {files + 10_000} {image} && {mount}"
        if is_cold := subprocess.run(make, shell=True).returncode == 0:
            stack.callback(subprocess.run, ["umount", str(mounted)])
        fragment = fill(mounted / "node", runs, kept_per_run, files_per_save)
        if is_cold:
            drop = f"sync {image} && dd if={image} iflag=nocache count=0 status=none"
            subprocess.run(f"umount {mounted} && {drop} && {mount}", shell=True, check=True)
        stack.callback((ports := Ports()).close)
        address, token, started = f"{HOST}:{ports.claim_any()}", secrets.token_hex(32), time.monotonic()
        options = "--dir", mounted / "node", "--listen", address, "--store", f"shardline://{HOST}:1"
        command, env = [sys.executable, "-m", "shardline", "node", *options], os.environ | {"SHARDLINE_TOKEN": token}
        node = stack.enter_context(subprocess.Popen(list(map(str, command)), env=env, stderr=subprocess.DEVNULL))
        stack.callback(node.kill)
        figures = asyncio.run(until_serving(address, token, fragment, started))
    print(json.dumps({name: round(value, 2) for name, value in figures.items()} | {"files": files, "is_cold": is_cold}))


if __name__ == "__main__":
    typer.run(main)
