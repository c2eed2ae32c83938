"""Every goal, the command that measures it, and where its figure stands in that command's output."""

import math
from typing import NamedTuple

from benchmarks.failures.rows import ROWS, SICK_RATIO_MAX
from benchmarks.outputs import Figure, after, cell, field, growth, ratio


class Goal(NamedTuple):
    title: str
    figure: Figure
    most: float = math.inf
    least: float = 0


class Benchmark:
    def __init__(self, command: str, *goals: Goal) -> None:
        self.command, self.goals = f"python -m benchmarks.{command}", goals


def _failure(name: str, title: str) -> Goal:
    def figure(output: str) -> list[float]:
        return after(f"{name}: worst ")(output) + [math.inf] * output.splitlines().count(f"{name}: BROKE DOWN")

    row = ROWS[name]
    return Goal(title, figure, most=row.steps_max or row.seconds_max or SICK_RATIO_MAX)


def _speed(row: str, rival: str) -> Figure:
    return ratio(cell(row, rival), cell(row, "Shardline"))


def _worst(label: str) -> Figure:
    return after(rf"{label}: mean \S+ worst ")


_PEER_OF_RAW = ratio(field("GB/s", way="peer"), field("GB/s", way="raw"))
_OTHERS_TIME = growth(_worst("The other hosts' links were in use .s."))
_HEALTHY_AND = "speed.dense_restore --ailment none && python -m benchmarks.speed.dense_restore --ailment"

BENCHMARKS = {
    "lost_time": Benchmark(
        "lost_time all",
        Goal("Seconds lost a day with 2,048 writers and their replicas, as a model", cell("2,048", "Lost"), most=100),
        Goal("... if those are compared in turns", cell(".* with `compare_in_turns`", "Lost"), most=80),
        Goal("... with 16,384 writers", cell("16,384", "Lost"), most=450),
        Goal("... by a tenant", cell("A tenant", "Lost"), most=1200),
        Goal("A snapshot of 2.44 GB stops the trainer (ms)", cell("A call stops", "Found"), most=10),
        Goal("With no replicas, times fewer seconds lost than with DCP", cell(".* fewer than DCP", "Found"), least=6),
    ),
    "failures": Benchmark(
        "failures",
        _failure("workers", 'The workers die, until a restore with "held" has ended (s)'),
        _failure("slow-storage", "... with the storage at a quarter of its speed"),
        _failure("folder-workers", "... in a folder"),
        _failure("columns-workers", "... with rows as columns"),
        _failure("host", 'A host is lost, until a restore with "held" has ended (s)'),
        _failure("host-default", "... a default restore"),
        _failure("folder-host", "... the coordinator's host, in a folder"),
        _failure("rack", 'A rack is lost, until a restore with "held" has ended (s)'),
        _failure("rack-default", "... a default restore"),
        _failure("folder-rack", "... in a folder"),
        _failure("columns-rack", "... with rows as columns"),
        _failure("sick", 'A restore with "held" that leaves out a slow host, over losing that host'),
        _failure("sick-default", "... a default restore"),
        _failure("slow-host", "Steps lost if a link is at 10% for 400 s, and then its host dies"),
        _failure("no-etcd", "Steps lost if etcd is down for 120 s, and then the workers die"),
        _failure("no-nodes", "... if all nodes are"),
        _failure("sigterm", "Steps lost if 4 of 16 hosts get SIGTERM"),
        _failure("sigterm-256", "... if 64 of 256 do"),
    ),
    "device_restore": Benchmark(
        "speed.device_restore --device cuda",
        Goal("A restore to an accelerator, of a raw copy from page-locked memory (%)", after("That is "), least=80),
    ),
    "peers": Benchmark(
        "peers",
        Goal("DCP's best stall, over ours", cell("Stall, DCP's", "DCP / Shardline"), least=2),
        Goal(
            "A cold restore from nodes, over DCP's speed from a local folder",
            cell("Cold restore on .*, local folder", "DCP / Shardline"),
            least=1.5,
        ),
    ),
    "peers_folder": Benchmark(
        "peers --store folder --readers 6x2 --restores 3",
        Goal("A commit to a folder, of the speed of plain writes", _speed("Commit", "Plain files"), least=0.9),
        Goal("... over the speed of dcp.save", _speed("Commit", "dcp.save"), least=1),
    ),
    "peers_s3": Benchmark(
        "peers --store s3 --readers 6x2 --restores 3",
        Goal("A commit to S3, over the speed of s3torchconnector", _speed("Commit", "s3torchconnector"), least=2),
        Goal("... or else, of a raw client's", _speed("Commit", "Raw client"), least=0.85),
        Goal("A cold restore from S3, over the speed of s3torchconnector", _speed("Cold", "s3torchconnector"), least=2),
        Goal("... or else, of a raw client's", _speed("Cold", "Raw client"), least=0.85),
    ),
    "peers_capped": Benchmark(
        "peers --store capped --gib 2 --readers 6x2,24x1 --restores 1",
        Goal("A cold restore over a capped link, over DCP's speed", _speed("Cold", "s3torchconnector"), least=3),
        Goal("... storage read, over the unique bytes", cell("Read over", "Shardline"), most=1.1),
    ),
    "first_commit": Benchmark(
        "speed.first_commit",
        Goal("From a new script's start to its first commit (s)", field("seconds", case="first commit"), most=2),
    ),
    "resume": Benchmark(
        "ratios fsdp hsdp many tiny --parts floors,dcp,restores",
        Goal(
            "A cold restore from a folder, of plain reads", after("fsdp: A cold restore from a folder.*: "), least=0.85
        ),
        Goal("DCP's cold load over our joining and restore", after("fsdp: DCP's cold.*: "), least=1.3),
        Goal("... with replicas", after("hsdp: DCP's cold.*: "), least=2),
        Goal("DCP's cached load over our joining and restore from memory", after("fsdp: DCP's cached.*: "), least=2.5),
        Goal("... with replicas", after("hsdp: DCP's cached.*: "), least=2),
        Goal("With 3,000 small tensors, a restore from memory over a stall", after("many: A restore.*: "), most=5),
        Goal("A tiny job from a cold process, over DCP's", after("tiny: A job that .*: "), most=1.25),
    ),
    "hardware": Benchmark(
        "speed.hardware",
        Goal("A commit to nodes, of the speed of plain writes", field("of_plain", name="commit"), least=0.9),
    ),
    "data_path": Benchmark(
        "speed.data_path --dir /dev/shm --congestion cubic --no-tls",
        Goal("A restore from a peer in clear text, of raw TCP with CUBIC", _PEER_OF_RAW, least=0.6),
    ),
    "data_path_tls": Benchmark(
        "speed.data_path --dir /dev/shm --congestion cubic --way peer --way nodes --no-tls"
        " && python -m benchmarks.speed.data_path --dir /dev/shm --congestion cubic --way peer --way nodes",
        Goal(
            "An encrypted restore from a peer, of the rate in clear text", growth(field("GB/s", way="peer")), least=0.8
        ),
    ),
    "mirror": Benchmark(
        "speed.mirror --size 6GB --bare",
        Goal("A launch's first mirror, over its third", ratio(cell("1$", "s"), cell("3$", "s")), most=1.5),
    ),
    "dense_restore": Benchmark(
        "speed.dense_restore",
        Goal("A dense restore, of the hosts' capped links", _worst("Bytes delivered, as a share .*"), least=0.9),
        Goal("... storage read, over the unique bytes", _worst("Storage read, times over"), most=1.05),
    ),
    "dense_restore_paused": Benchmark(
        f"{_HEALTHY_AND} paused", Goal("With a host paused, the others' time over healthy", _OTHERS_TIME, most=1.25)
    ),
    "dense_restore_slow": Benchmark(
        f"{_HEALTHY_AND} slow", Goal("With a host slow, the others' time over healthy", _OTHERS_TIME, most=1.25)
    ),
    "intake": Benchmark(
        "scale.intake",
        Goal(
            "A host's planned intake with broadcast, over its share", field("most_over_share", broadcast=True), most=2
        ),
    ),
    "full_count": Benchmark(
        "full_count --model dense",
        Goal("Storage read by 3,072 ranks, over the unique bytes", cell("On 3,072: out of", "dense"), most=1.05),
    ),
    "full_count_folder": Benchmark(
        "full_count --model dense --store folder",
        Goal("Storage read by 3,072 ranks, over the unique bytes", cell("On 3,072: out of", "dense"), most=1.05),
    ),
    "scale": Benchmark(
        "scale",
        Goal("With 16,384 ranks, the leader's CPU for a snapshot (s)", cell(".* later snapshot", "Worst"), most=0.15),
        Goal("... for a later commit", cell(".* for a later commit", "Worst"), most=0.5),
        Goal("... for a first commit", cell(".* for a first commit", "Worst"), most=6),
        Goal("... to join a restart and plan its restore", cell("Leader's CPU to join", "Worst"), most=6),
        Goal("From the last copy until held (s)", cell("From the last copy", "Worst"), most=0.4),
        Goal("One host's CPU to read the manifest and plan (s)", cell("One host's CPU", "Worst"), most=1),
        Goal("The slowest heartbeat (s)", cell("Slowest heartbeat", "Worst"), most=0.3),
        Goal("The slowest answer to another job (s)", cell("Slowest answer", "Worst"), most=0.3),
        Goal("The leader's memory (GiB)", cell("Leader's peak memory", "Worst"), most=4),
        Goal("The leader dies, until a snapshot is held (s)", cell("The leader dies", "Worst"), most=15),
        Goal("... the busiest agent", cell("The agent dies", "Worst"), most=15),
    ),
    "owners": Benchmark(
        "scale.owners --hosts 3072 --hosts 6144 --hosts 12288",
        Goal("Assigning owners, the time for twice the hosts", growth(after(r"\d+ hosts: ")), most=2.3),
    ),
    "transfer": Benchmark(
        "speed.transfer",
        Goal(
            "An export to Hugging Face, of the rate at which the disk copies",
            ratio(field("seconds", case="dd copies"), field("seconds", case="export hf")),
            least=0.7,
        ),
    ),
}

WITHOUT_A_FIGURE = {
    "A call on an accelerator takes 5 ms": "lost_time calls --device cuda",
    "16,384 ranks join and restore 39 TB in 6 s, or in 20 s on a new split": "scale.fleet",
    "A save of 5 TB has at most 5,000 objects": "full_count --model dense --store folder",
    "A restore from the host's own memory is 3 times as fast as in 2346c71": "speed.data_path --way own",
    "A save and a restore take at most 1.6 times the least possible CPU": "speed.data_path --way save --way nodes",
    "100,000 ranks snapshot, commit and restore": (
        "scale --writers 100000 --readers 100000 --model fsdp --names 30 --ranks-per-host 8"
    ),
}
"""No one run on one machine decides these. Each has the benchmark that comes nearest."""
