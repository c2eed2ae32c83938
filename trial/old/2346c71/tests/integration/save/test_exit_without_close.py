"""A reader that ends without `close` still tells its agent, so that no later leader waits for it."""

import subprocess
import sys

from harness import PATIENCE, Cluster

_READER = """
import sys, shardline
from shardline.rpc.host_channel import Channel
shardline.Checkpointer(sys.argv[1], "never-closed", rank=0, world_size=1, launch="a", host=sys.argv[2], read_only=True)
send = Channel.send
def send_and_print(channel, message, *args, **options):
    send(channel, message, *args, **options)
    print(type(message).__name__, flush=True)
Channel.send = send_and_print
"""


def test_a_reader_says_at_exit_that_it_has_closed(healthy: Cluster) -> None:
    argv = [sys.executable, "-c", _READER, healthy.store, healthy.host("host-0")]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=True)
    assert "Closed" in done.stdout.split()
