"""`rm --lost` on a folder and on a bucket, while a job's retention takes the step that it names."""

import contextlib

import pytest
from harness import eventually

from integration.hosted.test_verbs import stored_saves
from shardline import Admin
from shardline.coordinator.run.handlers import RunHandlers
from shardline.errors import NotFoundError, RefusedError
from shardline.runtime.tasks import in_thread


@pytest.mark.parametrize("keep_last", [3, 2])
def test_an_intact_step_is_not_removed_as_lost(store, keep_last, monkeypatch):
    monkeypatch.setattr("shardline.coordinator.run.coordinator.LOOK_SECONDS", 3600.0)  # the verb ends before its look
    require_lost, removed = RunHandlers._require_lost, []

    def commit():
        job.commit(3)
        eventually(lambda: len(stored_saves(store)) == keep_last)

    async def commit_first(*args):
        monkeypatch.setattr(RunHandlers, "_require_lost", require_lost)
        await in_thread(commit)
        await require_lost(*args)

    with store.launch("run", 2, keep_last=keep_last) as job:
        job.commit(1)
        job.commit(2)
        monkeypatch.setattr(RunHandlers, "_require_lost", commit_first)
        with contextlib.suppress(NotFoundError, RefusedError):
            removed = Admin(store.store, timeout=120).remove("run", [1], lost=True)
    assert store.steps("run") == [1, 2, 3][-keep_last:]
    assert not removed, "`rm --lost` reports that it has given up a step that was never lost"
