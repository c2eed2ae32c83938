"""Takes three snapshots, prints "ready", and then behaves as told: noticed_worker.py STORE RANK WORLD_SIZE HOST HOW"""

import ctypes
import faulthandler
import json
import os
import signal
import sys
import threading
import time

from harness import split, tensor_of

from shardline import Checkpointer
from shardline.limits import WORKER_HEARTBEAT_SECONDS

store, rank, size, host, how = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], sys.argv[5]
options = json.loads(os.environ.get("OPTIONS", "{}"))


def own_handler(*_):
    os._exit(7)


if how == "handler before":
    signal.signal(signal.SIGTERM, own_handler)
if how == "native handler":  # As JAX's does, it only notes the signal.
    faulthandler.register(signal.SIGTERM, os.open(os.devnull, os.O_WRONLY))
if how == "handler raises again":
    faulthandler.register(signal.SIGTERM, os.open(os.devnull, os.O_WRONLY), chain=True)
if how == "ignores":
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
with Checkpointer(store, "run", rank=rank, world_size=size, launch="first", host=host, **options) as ckpt:
    if how == "handler for a while":
        signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, own_handler))
    if how == "handler hangs":
        signal.signal(signal.SIGTERM, lambda *_: time.sleep(1000))
    if how in ("handler goes on", "chained handlers"):
        signal.signal(signal.SIGTERM, lambda *_: print("handled", flush=True))
    if how == "handler exits":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
    if how == "handler after":
        assert signal.signal(signal.SIGTERM, own_handler) == signal.SIG_DFL
    for step in 1, 2, 3:
        assert ckpt.snapshot(step, {"w": split(tensor_of(step), rank, size)}).wait().status == "held"
        if how == "chained handlers" and step == 1:
            faulthandler.register(signal.SIGTERM, os.open(os.devnull, os.O_WRONLY), chain=True)
    if how == "late handler":
        signal.signal(signal.SIGTERM, lambda *_: print("handled", flush=True))
        time.sleep(2 * WORKER_HEARTBEAT_SECONDS + 1)
    if how == "forks":
        if not (child := os.fork()):
            time.sleep(1000)
        os.kill(child, signal.SIGTERM)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGTERM
        assert ckpt.snapshot(4, {"w": split(tensor_of(4), rank, size)}).wait().status == "held"
    print("ready", flush=True)
    if how == "has the GIL":
        while True:
            ctypes.PyDLL(None).system(b"read line")  # It returns to Python for no signal.
    if how == "signals a thread":
        (thread := threading.Thread(target=time.sleep, args=(1000,), daemon=True)).start()
        signal.pthread_kill(thread.ident, signal.SIGTERM)
    while (line := sys.stdin.readline()) == "restore\n":
        print(ckpt.restore({"w": split(tensor_of(0), rank, size)}, 3), ckpt.describe().step, flush=True)
    sys.exit(int(line))
