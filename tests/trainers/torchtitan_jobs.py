"""Starts torchtitan's own `main()` on several ranks, and records what they do.

Importing torchtitan takes longer than a short job, so the ranks are forked from a server that has done it once.
"""

import contextlib
import hashlib
import json
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self
from unittest import mock

from shardline.local.ports import Ports

PATIENCE = 240.0

_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload(["trainers.torchtitan_on_cpu"])
_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", "GLOO_SOCKET_IFNAME": "lo", "MASTER_ADDR": "127.0.0.1"}


class Job:
    """One start of torchtitan, in a folder of its own. The output folder within it is empty at first."""

    def __init__(
        self,
        folder: Path,
        ranks: int,
        arguments: Sequence[object],
        pause_after: Sequence[int] = (),
        setup: Callable[[], None] | None = None,
    ) -> None:
        """Each rank calls `setup` before `main()`, and after each step of `pause_after` it waits for `go_on`."""
        self.folder, self.checkpoint_folder = folder, folder / "outputs" / "checkpoint"
        _write_assets(folder / "assets")
        self._ports = Ports()
        port = self._ports.claim_any()  # An ephemeral port could be taken by some connection before rank 0 listens.
        words = ["--module", "trainers.torchtitan_on_cpu", *map(str, arguments)]
        added = _ENVIRONMENT | {"MASTER_PORT": str(port), "WORLD_SIZE": str(ranks), "PYTHONPATH": ":".join(sys.path)}
        with mock.patch.dict(os.environ, added | {"HF_HOME": str(folder.parent / "huggingface")}):
            self._ranks = [
                _forks.Process(target=_rank, args=(folder, rank, words, dict(os.environ), pause_after, setup))
                for rank in range(ranks)
            ]
            for each in self._ranks:
                each.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        self._ports.close()

    def finish(self, fails: bool = False) -> Self:
        with self:
            self._until(lambda: all(each.exitcode is not None for each in self._ranks), may_fail=fails)
        assert all(bool(each.exitcode) == fails for each in self._ranks), self.log
        return self

    def until_paused(self, step: int) -> None:
        self._until(lambda: sum(each["step"] == step for each in self.records("paused")) == len(self._ranks))

    def go_on(self, step: int) -> None:
        (self.folder / f"go-on-{step}").touch()

    def kill(self) -> None:
        """SIGKILL the ranks and their loaders' workers. An agent is in a session of its own, and lives on."""
        for each in self._ranks:
            if each.pid and each.is_alive():  # The id of a rank that has ended may be another process's by now.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(each.pid, signal.SIGKILL)
            each.kill()
            each.join()

    @property
    def log(self) -> str:
        return "".join(path.read_text() for path in sorted(self.folder.glob("rank-*.log")))

    @property
    def losses(self) -> dict[int, float]:
        """By step. Only the last stage of a pipeline knows them."""
        return {each["step"]: each["loss"] for each in self.records("loss") if each["rank"] == len(self._ranks) - 1}

    @property
    def digests(self) -> dict[int, list[str]]:
        """For each step after which a rank has trained or loaded, the hashes of all ranks' weights and optimizers."""
        found: dict[int, list[str]] = {}
        for each in self.records("state"):
            found.setdefault(each["step"], []).append(each["digest"])
        return found

    def records(self, kind: str) -> list[dict[str, Any]]:
        lines = [line for path in sorted(self.folder.glob("rank-*.json")) for line in path.read_text().split("\n")[:-1]]
        return [each for each in map(json.loads, lines) if each["kind"] == kind]

    def _until(self, condition: Callable[[], bool], may_fail: bool = False) -> None:
        deadline = time.monotonic() + PATIENCE
        while not condition():
            assert may_fail or not any(each.exitcode for each in self._ranks), self.log
            assert time.monotonic() < deadline, self.log
            time.sleep(0.05)


def record(kind: str, **facts: object) -> None:
    """A rank calls this, and `Job.records` returns it."""
    rank = int(os.environ["RANK"])
    with open(f"rank-{rank}.json", "a") as file:
        print(json.dumps({"kind": kind, "rank": rank} | facts), file=file)


def _rank(
    folder: Path,
    rank: int,
    words: list[str],
    environment: dict[str, str],
    pause_after: Sequence[int],
    setup: Callable[[], None] | None,
) -> None:
    os.setsid()
    os.chdir(folder)
    os.environ.clear()
    os.environ.update(environment, RANK=str(rank), LOCAL_RANK=str(rank))
    with open(f"rank-{rank}.log", "a") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    multiprocessing.set_start_method("fork", force=True)  # The loader's workers start as in an ordinary process.

    from trainers import torchtitan_on_cpu  # noqa: F401

    # isort: split
    from torchtitan.components.metrics import MetricsProcessor
    from torchtitan.train import main
    from torchtitan.trainer import Trainer

    goes_on = Trainer.should_continue_training

    def between_steps(trainer: Any) -> Any:
        record("state", step=trainer.step, digest=digest_of(trainer), tokens=trainer.ntokens_seen)
        if trainer.step in pause_after:
            record("paused", step=trainer.step)
            while not Path(f"go-on-{trainer.step}").exists():
                time.sleep(0.02)
        return goes_on(trainer)

    Trainer.should_continue_training = between_steps
    MetricsProcessor.log = lambda _, step, loss, *rest, **named: record("loss", step=step, loss=loss)
    sys.argv[1:] = words
    if setup:
        setup()
    main()


def digest_of(trainer: Any) -> str:
    """Hash the tensors with which this rank trains. A `state_dict()` could hide that they were not restored."""
    digest = hashlib.sha256()
    for optimizer in trainer.optimizers:
        for parameter in (each for group in optimizer.param_groups for each in group["params"]):
            for _, tensor in [("", parameter), *sorted(optimizer.state.get(parameter, {}).items())]:
                digest.update(getattr(tensor, "_local_tensor", tensor).detach().contiguous().numpy())
    return digest.hexdigest()


def _write_assets(folder: Path) -> None:
    """torchtitan's wheel has no tokenizer and no data."""
    (folder / "data").mkdir(parents=True)
    words = {"type": "WordLevel", "vocab": {f"w{number}": number for number in range(97)}, "unk_token": "w0"}
    tokenizer = {"version": "1.0", "added_tokens": [], "pre_tokenizer": {"type": "Whitespace"}, "model": words}
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    texts = (" ".join(f"w{(n * 7 + k * 3) % 97}" for k in range(20 + n * 37 % 200)) for n in range(200))
    (folder / "data" / "train.json").write_text("".join(json.dumps({"text": each}) + "\n" for each in texts))
