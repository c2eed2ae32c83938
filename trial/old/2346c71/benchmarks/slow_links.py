"""Many hosts save to a few nodes whose links are slow and lose packets. No node may be marked down for that.

    python benchmarks/slow_links.py

Each run has a new store. A link carries packets of up to 60,000 bytes, and its queue holds eight of any size, so a
full queue drops polls and heartbeats as well as data. The bytes sent are those that reach the nodes, with headers.
"""

from pathlib import Path
from tempfile import TemporaryDirectory

import typer
from network import Network, enter_own_namespaces, judge


def main(
    mbit: float = 25,
    nodes: int = 6,
    hosts: int = 32,
    mib: int = 768,
    mtu: int = 60_000,
    queue: str = "pfifo limit 8",
    runs: int = 3,
) -> None:
    enter_own_namespaces()
    names = [f"node{number}" for number in range(nodes)]
    network = Network({"hosts": None} | dict.fromkeys(names, mbit), mtu, queue)
    options = f"--size {mib}MiB --writers {hosts} --workers-per-host 1 --saves 1 --readers="
    rows = []
    for _ in range(runs):
        with TemporaryDirectory(prefix="shardline-") as temporary:
            network.start_store(folder := Path(temporary), names)
            before = network.traffic()
            (save,) = network.bench(folder, ["hosts"], options)["saves"]
            network.stop_all()
            sent = sum(network.traffic()[name][0] - before[name][0] for name in names)
            files = (path for name in names for path in (folder / name).rglob("*") if "trash" not in path.parts)
            stored = sum(path.stat().st_size for path in files if path.is_file())
            down = (folder / "coordinator.log").read_text().count(" is down: ")
        rows.append((down, sent / stored, stored / save["unique_bytes"], save["commit_seconds"]))
    downs, sent_ratios, stored_ratios, seconds = zip(*rows, strict=True)
    verdicts = [
        judge("Live nodes marked down", downs, at_most=0),
        judge("Bytes sent over bytes stored", sent_ratios, at_most=1.1),
        judge("Bytes stored over unique bytes", stored_ratios, at_most=1.6),
        judge("Commit (s)", seconds),
    ]
    raise typer.Exit(not all(verdicts))


if __name__ == "__main__":
    typer.run(main)
