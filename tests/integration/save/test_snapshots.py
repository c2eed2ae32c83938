"""Snapshots on real processes: held is not saved, and a failure loses no held step."""

import contextlib
import os
import signal
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from commands import shardline_json
from harness import PATIENCE, Cluster, Job, eventually, in_background, outcome_of, split, tensor_of

from integration.save.test_service_agent import has_exited
from shardline import Checkpointer, InvalidInputError, NotFoundError, NotSavedError, Outcome, Save, Shard
from shardline.rpc.host_channel import stop_agent


def begin(job: Job, step: int, **options: Any) -> list[Save]:
    return [ckpt.snapshot(step, {"w": split(tensor_of(step), ckpt.rank, job.size)}, **options) for ckpt in job.ranks]


def snapshot(job: Job, *steps: int) -> set[str]:
    return {outcome_of(begin(job, step)).status for step in steps}


def crash(job: Job) -> None:
    """The workers go as they would with an exception, and their agents stay."""
    for ckpt in job.ranks:
        with contextlib.suppress(ZeroDivisionError), ckpt:
            raise ZeroDivisionError


@contextlib.contextmanager
def crashing(job: Job) -> Iterator[Job]:
    try:
        yield job
    finally:
        crash(job)


def mirror_files(pid: int) -> list[Path]:
    found = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # the agent has closed it meanwhile
            found += [link] * ("shardline-mirror" in os.readlink(link))
    return found


def test_a_held_snapshot_is_not_saved_and_costs_the_store_nothing(cluster: Cluster) -> None:
    with cluster.launch("run", 4) as job:
        assert snapshot(job, 1) == {"held"}
        writes = cluster.status().catalog_writes
        assert snapshot(job, *range(2, 12)) == {"held"}
        assert cluster.status().catalog_writes == writes and not cluster.fragments("run")
        assert cluster.steps("run") == [] and job.ranks[0].last_commit is None
        with cluster.launch("run", 1, site="reader", read_only=True) as reader:
            assert reader.restore_tensor(tensor_of(1))[0] is None
        assert cluster.steps("run") == []
    assert [(each.step, each.rescued) for each in cluster.listing("run")] == [(11, False)]
    cluster.assert_restores("run", 11)


@pytest.mark.parametrize(("hosts", "mirror", "status"), [(1, True, "held"), (3, True, "held"), (2, False, "staged")])
def test_the_last_snapshot_is_rescued_when_the_workers_die(
    healthy: Cluster, hosts: int, mirror: bool, status: str
) -> None:
    run = f"dying-{hosts}"
    with crashing(healthy.launch(run, 3, hosts, mirror=mirror, keep_last=1)) as job:
        job.commit(1)
        assert snapshot(job, 2, 3, 4, 5, 6) == {status}
    healthy.assert_restores(run, 6)
    assert [(each.step, each.rescued) for each in healthy.listing(run)] == [(1, False), (6, True)]


def test_a_rescue_of_a_step_that_was_also_saved_leaves_it_an_ordinary_checkpoint(healthy: Cluster) -> None:
    with crashing(healthy.launch("saved-too", 2)) as job:
        job.commit(1)
        assert snapshot(job, 1) == {"held"}
    healthy.assert_restores("saved-too", 1)
    assert [(each.step, each.rescued) for each in healthy.listing("saved-too")] == [(1, False)]


def test_a_partner_uploads_in_place_of_a_lost_host(cluster: Cluster) -> None:
    with crashing(cluster.launch("run", 6, hosts=3)) as job:
        assert snapshot(job, 1, 2, 3, 4) == {"held"}
        os.kill(cluster.agent("host-1"), signal.SIGSTOP)
    cluster.assert_restores("run", 4)


def test_a_damaged_mirror_means_an_older_step(cluster: Cluster) -> None:
    with crashing(cluster.launch("run", 2)) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        (mirror,) = {os.stat(each).st_ino: each for each in mirror_files(cluster.agent("host-0"))}.values()
        with open(mirror, "r+b") as file:
            file.write(b"rot")
        os.kill(cluster.agent("host-1"), signal.SIGSTOP)
    with cluster.launch("run", 2, site="restart") as restart:
        step, restored = restart.restore_tensor(tensor_of(1))
    assert step == 1 and np.array_equal(restored, tensor_of(1))


def test_snapshots_are_committed_by_the_clock_and_cause_no_skip(cluster: Cluster) -> None:
    with cluster.launch("run", 2, commit_every=0.01) as job:
        for step in range(1, 60):
            assert snapshot(job, step) == {"held"}
        eventually(lambda: all(ckpt.last_commit and ckpt.last_commit.step == 59 for ckpt in job.ranks))
        for step in cluster.steps("run"):
            cluster.assert_restores("run", step, named=True)
    assert not any(each.rescued for each in cluster.listing("run"))


def test_flush_commits_the_newest_snapshot_and_the_job_goes_on(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        assert snapshot(job, 1, 2) == {"held"}
        assert shardline_json(cluster, "flush", "run") == {"run": "run", "step": 2, "flushed": True}
        cluster.assert_restores("run", 2)
        assert not shardline_json(cluster, "flush", "run")["flushed"]
        assert snapshot(job, 3) == {"held"}
    assert cluster.steps("run") == [2, 3]


def test_agents_that_are_told_to_stop_commit_first(cluster: Cluster) -> None:
    with crashing(cluster.launch("run", 4)) as job:
        assert snapshot(job, 1, 2) == {"held"}
        agents = [cluster.agent(f"host-{number}") for number in range(2)]
        for pid in agents:
            os.kill(pid, signal.SIGTERM)
        eventually(lambda: all(map(has_exited, agents)))
        assert cluster.steps("run") == [2]
        eventually(lambda: snapshot(job, 3) == {"held"})


def test_the_workers_tell_a_new_agent_of_their_snapshots(cluster: Cluster) -> None:
    with cluster.launch("run", 4) as job:
        assert snapshot(job, 1, 2) == {"held"}
        for host in ("host-0", "host-1"):
            stop_agent(cluster.store, host)
    cluster.assert_restores("run", 2)


def test_after_a_restore_that_raised_close_commits_the_last_snapshot(healthy: Cluster) -> None:
    with healthy.launch("mistyped-step", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        with pytest.raises(NotFoundError):
            job.restore_tensor(tensor_of(1), 99)
        assert (described := job.ranks[0].describe()) and described.step == 1
    healthy.assert_restores("mistyped-step", 2)

    with healthy.launch("misfit", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        with pytest.raises(NotFoundError):
            job.ranks[0].restore({"no such name": None})
    healthy.assert_restores("misfit", 2)

    lucky, unlucky = (job := healthy.launch("half-a-misfit", 2)).ranks
    job.commit(1)
    assert snapshot(job, 2) == {"held"}
    assert lucky.restore({"w": tensor_of(0)}) == 1
    with pytest.raises(NotFoundError):
        unlucky.restore({"no such name": None})
    unlucky.close()
    lucky.close()
    healthy.assert_restores("half-a-misfit", 2)


def test_when_snapshots_need_every_arena_a_save_is_skipped_and_commit_waits(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        assert snapshot(job, 1) == {"held"}
        with cluster.frozen(cluster.processes("coordinator")[0].name):
            waiting = [begin(job, step) for step in (2, 3, 4)]
            assert outcome_of(waiting.pop()).status == "skipped"
            assert {save.wait(0).status for save in job.begin(5)} == {"skipped"}
            commit = in_background(
                lambda: job.each(lambda ckpt: ckpt.commit(5, {"w": split(tensor_of(5), ckpt.rank, 2)}))
            )
            assert not wait([commit], 0.5).done
        commit.result(PATIENCE)
        assert outcome_of(waiting[0]).status == "held"
        assert {save.wait(PATIENCE).status for save in waiting[1]} <= {"held", "staged"}
        assert snapshot(job, 6) == {"held"}
    assert cluster.steps("run") == [5, 6]
    cluster.assert_restores("run", 5, named=True)


def beyond_a_sample(rank: int) -> Any:
    """Large copies that differ in one item."""
    (array := np.zeros((16 << 20) + 8, np.int8))[12345] = rank
    return array


@pytest.mark.parametrize(("hosts", "replicas"), [(1, 1), (2, 1), (2, 2)])
def test_a_snapshot_whose_copies_differ_fails_and_displaces_no_sound_one(
    healthy: Cluster, hosts: int, replicas: int
) -> None:
    def take(step: int, differs: bool) -> Outcome:
        def state_of(rank: int) -> Any:
            copied = Shard(np.full(9, rank * differs), (9,), (0,), rank % replicas, replicas)
            return {"w": split(tensor_of(step), rank, 2), "copied": copied, "seed": rank, "free": np.full(9, rank)}

        return outcome_of([ckpt.snapshot(step, state_of(ckpt.rank)) for ckpt in job.ranks])

    free = ["free", "seed"]
    with crashing(healthy.launch(run := f"drifting-{hosts}-{replicas}", 2, hosts, may_differ=free)) as job:
        assert take(1, differs=False).status == "held"
        outcome = take(2, differs=True)
        assert outcome.status == "failed" and "'copied' differs between ranks 0, 1" in outcome.reason
    healthy.assert_restores(run, 1)


@pytest.mark.parametrize(("hosts", "replicas"), [(1, 1), (2, 1), (1, 2), (2, 2)])
def test_a_snapshot_whose_large_copies_differ_in_one_item_is_not_held(
    healthy: Cluster, hosts: int, replicas: int
) -> None:
    def take(step: int, differs: bool) -> Outcome:
        def state_of(rank: int) -> Any:
            copied = Shard(array := beyond_a_sample(rank * differs), array.shape, (0,), rank % replicas, replicas)
            return {"w": split(tensor_of(step), rank, 2), "copied": copied}

        return outcome_of([ckpt.snapshot(step, state_of(ckpt.rank)) for ckpt in job.ranks])

    with crashing(healthy.launch(run := f"one-item-{hosts}-{replicas}", 2, hosts)) as job:
        assert take(1, differs=False).status == "held"
        outcome = take(2, differs=True)
        assert outcome.status == "failed" and "'copied' differs between ranks 0, 1" in outcome.reason
    healthy.assert_restores(run, 1)


def test_in_a_state_of_many_tensors_copies_that_differ_fail_every_snapshot(healthy: Cluster) -> None:
    same, statuses = {f"t{number}": np.zeros(1) for number in range(5000)}, []
    with crashing(healthy.launch("many", 2)) as job:
        for step in range(1, 13):
            states = [same | {"t7": np.full(1, float(rank))} for rank in range(2)]
            statuses.append(outcome_of([ckpt.snapshot(step, states[ckpt.rank]) for ckpt in job.ranks]).status)
    assert statuses == ["failed"] * 12


def test_snapshots_whose_copies_differ_stop_the_job_and_close_says_so(healthy: Cluster) -> None:
    def take(ckpt: Checkpointer, step: int) -> Save:
        return ckpt.snapshot(step, {"same everywhere": beyond_a_sample(ckpt.rank)})

    job = healthy.launch("differing", 2)
    for save in [take(ckpt, 1) for ckpt in job.ranks]:
        assert save.wait(PATIENCE)._status == "failed"  # reading `status` would count as handling the failure
    for ckpt in job.ranks:
        with pytest.raises(NotSavedError, match="same everywhere"):
            ckpt.close()

    with (
        crashing(healthy.launch("differing", 2, commit_every=0.01)) as job,
        pytest.raises(InvalidInputError, match="both"),
    ):
        for step in range(1000):
            for save in [take(ckpt, step) for ckpt in job.ranks]:
                save.wait(PATIENCE)
    assert healthy.steps("differing") == []


def test_a_snapshot_whose_shards_do_not_fit_fails_at_once(healthy: Cluster) -> None:
    with healthy.launch("gap", 2) as job:
        saves = [ckpt.snapshot(1, {"w": Shard(np.ones(2), (9,), (2 * ckpt.rank,))}) for ckpt in job.ranks]
        assert outcome_of(saves).status == "failed"


def test_ranks_need_not_stop_at_the_same_snapshot(healthy: Cluster) -> None:
    job = healthy.launch("stopping", 2)
    assert snapshot(job, 1) == {"held"}
    early, late = job.ranks
    late.snapshot(2, {"w": split(tensor_of(2), late.rank, job.size)})
    early.close()
    late.close()
    healthy.assert_restores("stopping", 1)


def test_close_raises_if_a_rank_has_stopped_and_no_snapshot_was_whole(healthy: Cluster) -> None:
    early, late = healthy.launch("alone", 2).ranks
    late.snapshot(1, {"w": split(tensor_of(1), late.rank, 2)})
    early.close()
    with pytest.raises(NotSavedError, match="lacks rank 0"):
        late.close()


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_step_that_some_ranks_save_and_others_snapshot_fails_at_once(healthy: Cluster, hosts: int) -> None:
    with crashing(healthy.launch(f"two-verbs-{hosts}", 2, hosts)) as job:
        first, second = job.ranks
        saves = [first.save(1, {"x": 1}), second.snapshot(1, {"x": 1})]
        for outcome in [save.wait(PATIENCE) for save in saves]:
            assert outcome.status == "failed" and "called `snapshot`" in outcome.reason
        assert snapshot(job, 2) == {"held"}


def test_close_says_which_step_is_saved_if_the_last_snapshot_was_skipped(
    cluster: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    with cluster.launch("run", 1) as job, cluster.frozen(cluster.processes("coordinator")[0].name):
        saves = [begin(job, step) for step in range(1, 6)]
        assert outcome_of(saves[-1]).status == "skipped"
    assert cluster.steps("run") == [3]
    assert "without its last snapshot, of step 5. Its last commit is step 3" in caplog.text


def test_snapshots_after_different_numbers_of_restores_stop_the_job(healthy: Cluster) -> None:
    with crashing(healthy.launch("restored-twice", 2)) as job:
        job.ranks[1].restore({})
        for save in begin(job, 1):
            assert "different numbers of restores" in save.wait(PATIENCE).reason
        for ckpt in job.ranks:
            with pytest.raises(InvalidInputError, match="0 on rank 0; 1 on rank 1"):
                ckpt.snapshot(2, {})


def test_a_save_fails_at_once_if_the_other_ranks_go_on_with_snapshots(healthy: Cluster) -> None:
    with crashing(healthy.launch("gone-on", 2)) as job:
        save = job.ranks[0].save(1, {"x": 1})
        job.ranks[1].snapshot(2, {"x": 2})
        assert "lacks rank 1, which went on to step 2" in save.wait(PATIENCE / 8).reason
