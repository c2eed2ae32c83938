"""A state of 1 MB from a cold process, with no agent running. PyTorch's own import is not counted."""

import json
import subprocess
import sys
from collections import defaultdict
from tempfile import TemporaryDirectory

from shardline.rpc.host_channel import stop_agent

_HOST = "tiny-job"
_SCRIPT = """
import json, sys, time
import torch

def lap(name):
    global last
    laps[name], last = time.perf_counter() - last, time.perf_counter()

folder, is_save = sys.argv[1], sys.argv[2] == "save"
torch.manual_seed(0)
wanted = {{f"w{{n}}": torch.randn(128, 128) for n in range(16)}}
state = wanted if is_save else {{name: torch.zeros(128, 128) for name in wanted}}
laps, last = {{}}, time.perf_counter()
{}
assert all(torch.equal(state[name], wanted[name]) for name in wanted)
print(json.dumps(laps | {{"all": sum(laps.values())}}))
"""
_WAYS = {
    "dcp": """
import torch.distributed.checkpoint as dcp; lap("import")
(dcp.save if is_save else dcp.load)(state, checkpoint_id=folder); lap("work")
""",
    "ours": f"""
from shardline.torch import Checkpointer; lap("import")
ckpt = Checkpointer(folder, "run", rank=0, world_size=1, launch=str(time.time()), host={_HOST!r}); lap("join")
ckpt.commit(1, state) if is_save else ckpt.restore(state); lap("work")
ckpt.close(); lap("close")
""",
}


def time_tiny_jobs(tries: int) -> dict[str, list[float]]:
    seconds = defaultdict(list)
    for name, code in [*_WAYS.items()] * tries:
        with TemporaryDirectory() as folder:
            for verb in ("save", "load"):
                command = [sys.executable, "-W", "ignore", "-c", _SCRIPT.format(code), folder, verb]
                try:
                    laps = json.loads(subprocess.check_output(command, timeout=120))
                finally:
                    stop_agent(folder, _HOST)
                for lap, value in laps.items():
                    seconds[f"{name}_{verb}_{lap}"].append(value)
    return seconds
