import subprocess
import sys

from harness import PATIENCE

_PROGRAM = """
import asyncio, os, signal, time
from shardline.runtime.tasks import in_thread

asyncio.run(in_thread(abs, 1))
time.sleep(0.5)  # so that the thread is idle
if child := os.fork():
    raise SystemExit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
signal.alarm(30)
os._exit(asyncio.run(in_thread(abs, 0)))
"""


def test_a_forked_child_does_not_wait_for_its_parent_s_threads() -> None:
    """`Admin` decodes a large reply on a thread."""
    subprocess.run([sys.executable, "-c", _PROGRAM], check=True, timeout=PATIENCE)
