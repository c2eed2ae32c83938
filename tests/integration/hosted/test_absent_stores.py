"""A store's folder is mistyped, or is not mounted. Nothing tells such a restart from a first run."""

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from hosted import Hosted

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def resume_with_shardline(path, logs):
    with Hosted(path, logs) as store, store.launch("run", 1) as job:
        found = job.ranks[0].restore(state := {"w": np.zeros(2)})
        job.ranks[0].commit((found or 0) + 1, {"w": state["w"] + 1})
    return found, state["w"].tolist()


def resume_with_files(path, _):
    """DCP has no latest step, so a script looks for one, as torchtitan does."""
    found, state = (
        max((int(each.parent.name) for each in path.glob("*/.metadata")), default=None),
        {"w": torch.zeros(2)},
    )
    if found:
        dcp.load(state, checkpoint_id=path / str(found))
    dcp.save({"w": state["w"] + 1}, checkpoint_id=path / str((found or 0) + 1))
    return found, state["w"].tolist()


@pytest.mark.parametrize("trouble", ["none", "mistyped", "unmounted"])
def test_a_restart_there_fares_as_with_dcp_s_own_files(tmp_path, trouble):
    def story(resume):
        mount, away, logs = (tmp_path / resume.__name__ / name for name in ("mount", "away", "logs"))
        mount.mkdir(parents=True)
        yield resume(mount / "store", logs)
        if trouble == "unmounted":
            mount.rename(away)
            mount.mkdir()
        yield resume(mount / ("stroe" if trouble == "mistyped" else "store"), logs)
        if trouble == "unmounted":
            mount.rename(away.with_name("hidden"))
            away.rename(mount)
        yield resume(mount / "store", logs)

    ours = list(story(resume_with_shardline))
    assert ours == list(story(resume_with_files))
    assert [found for found, _ in ours] == ([None, 1, 2] if trouble == "none" else [None, None, 1])
