"""Caps the storage nodes' links on one machine, so that the limit is known. Needs `unshare` and `tc`."""

import os
import re
import subprocess
import sys
from collections.abc import Mapping

_INSIDE = "SHARDLINE_OWN_NETWORK"


def enter_own_network() -> None:
    """Run this script again in a network namespace that holds nothing but its own loopback."""
    if _INSIDE not in os.environ:
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvpe("unshare", ["unshare", "--net", *as_root, sys.executable, *sys.argv], os.environ | {_INSIDE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cap(mbit_by_port: Mapping[int, float]) -> None:
    """Limit what each port takes in, and what it sends out. Replaces any earlier caps."""
    assert _INSIDE in os.environ, "this would cap the machine's real loopback"
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], stderr=subprocess.DEVNULL)
    commands = ["qdisc add dev lo root handle 1: htb"]
    flows = [(port, side, mbit) for port, mbit in mbit_by_port.items() for side in ("sport", "dport")]
    for number, (port, side, mbit) in enumerate(flows, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number:x} htb rate {mbit}mbit burst 256k cburst 256k quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{number:x}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def bytes_received() -> list[int]:
    """What each capped port has taken in since `cap`, headers included, in the order in which `cap` was given them."""
    listing = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    sent = {int(number, 16): int(size) for number, size in re.findall(r"htb 1:(\w+) .*\n Sent (\d+)", listing)}
    return [sent[number] for number in sorted(sent) if number % 2 == 0]
