"""A Grace host counts its GPUs' memory in `MemAvailable`."""

from shardline.limits import MIB
from shardline.runtime.memory import available_bytes


def test_the_memory_of_a_grace_host_s_gpus_is_not_available(tmp_path):
    (tmp_path / "proc").mkdir()
    (tmp_path / "proc/meminfo").write_text(f"MemAvailable: {190 * 1024} kB\n")
    for number, (cpus, free) in enumerate([("0-71", 100), ("", 90)]):
        (node := tmp_path / f"sys/devices/system/node/node{number}").mkdir(parents=True)
        (node / "cpulist").write_text(f"{cpus}\n")
        (node / "meminfo").write_text(f"Node {number} MemTotal: 999999 kB\nNode {number} MemFree: {free * 1024} kB\n")
    assert available_bytes(tmp_path) == 100 * MIB
