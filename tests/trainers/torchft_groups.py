"""Replica groups of torchft that follow the manual's recipe. They listen everywhere, so run this in a namespace."""

import json
import os
import socket
import subprocess
import sys
import time
from datetime import timedelta
from functools import partial
from pathlib import Path

import torch
import torch.distributed as dist
import torchft
from harness import PATIENCE, eventually
from recipes import recipe
from torchft._torchft import LighthouseServer

import shardline.torch


def run_group(store, name, log):
    def load(state):
        model.load_state_dict(state["model"])
        adam.load_state_dict(state["adam"])

    def train_one_step():
        """First log the state that the last step has left, and what has become of its snapshot."""
        outcome = names["ckpt"] and names["ckpt"].wait()
        moments = sum(each["exp_avg"].sum().item() for each in adam.state.values())
        seen = {"step": manager.current_step(), "state": [model.weight.sum().item(), moments]}
        with open(log, "a") as file:
            print(json.dumps(seen | {"status": outcome and outcome.status, "groups": groups[0]}), file=file)
        if Path(log).with_name("stop").exists():
            os._exit(1)
        stepper.zero_grad()
        model(torch.randn(4, 50)).square().mean().backward()
        for each in model.parameters():  # torchft's own DDP fails an assertion if a peer dies within the reduction.
            manager.allreduce(each.grad).wait()
        stepper.step()
        groups[0] = manager.num_participants()
        time.sleep(0.1)

    dist.init_process_group("gloo")
    torch.manual_seed(0)
    model, groups = torch.nn.Linear(50, 50), [0]
    adam = torch.optim.AdamW(model.parameters())
    manager = torchft.Manager(
        torchft.ProcessGroupGloo(timedelta(seconds=30)),
        min_replica_size=1,
        replica_id=name,
        timeout=timedelta(seconds=60),
        state_dict=lambda: {"model": model.state_dict(), "adam": adam.state_dict()},
        load_state_dict=load,
    )
    stepper = torchft.Optimizer(manager, adam)
    shardline.torch.Checkpointer = partial(shardline.torch.Checkpointer, host=name)
    names = {"model": model, "optimizer": adam, "manager": manager, "shardline": shardline, "store": store}
    exec(recipe("Replica groups under torchft"), names := names | {"end": 10**6, "train_one_step": train_one_step})


class Group:
    def __init__(self, folder, name, port):
        self._log = Path(folder, f"{name}-{port}.log")
        self._log.touch()
        env = os.environ | {"RANK": "0", "WORLD_SIZE": "1", "MASTER_PORT": str(port)}
        self.process = subprocess.Popen([sys.executable, __file__, f"{folder}/store", name, self._log], env=env)

    def lines(self):
        return [json.loads(line) for line in self._log.read_text().split("\n")[:-1]]

    def held(self, groups):
        assert self.process.poll() is None, "the group has died"
        return [each for each in self.lines() if (each["status"], each["groups"]) == ("held", groups)]

    def until_it_writes(self, groups):
        before = len(self.held(groups))
        eventually(lambda: len(self.held(groups)) >= before + 5)


def hand_the_run_to_and_fro(folder):
    socket.sethostname("localhost")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    lighthouse = LighthouseServer("127.0.0.1:29510", min_replicas=1, join_timeout_ms=2000, quorum_tick_ms=100)
    os.environ["TORCHFT_LIGHTHOUSE"] = "http://127.0.0.1:29510"
    first, second = Group(folder, "g0", 29600), Group(folder, "g1", 29601)
    first.until_it_writes(groups=2)
    for port in 29602, 29603:
        first.process.kill()
        second.until_it_writes(groups=1)
        (first := Group(folder, "g0", port)).until_it_writes(groups=2)
    Path(folder, "stop").touch()
    for group in first, second:
        assert group.process.wait(PATIENCE) == 1
    Path(folder, "stop").unlink()
    restart = Group(folder, "g1", 29604)
    restart.until_it_writes(groups=1)
    resumed, logged = restart.lines()[0], first.lines() + second.lines()
    last = max((each for each in logged if each["status"] == "held"), key=lambda each: each["step"])
    assert (resumed["step"], resumed["state"]) == (last["step"], last["state"])
    lighthouse.shutdown()


if __name__ == "__main__":
    run_group(*sys.argv[1:]) if sys.argv[2:] else hand_the_run_to_and_fro(sys.argv[1])
