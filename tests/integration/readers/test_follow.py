"""`follow` and `keep`."""

import contextlib

import numpy as np
import pytest
from harness import PATIENCE, eventually, in_background, split, tensor_of
from hosted import Hosted

from integration.save.test_snapshots import snapshot
from shardline import Admin, InvalidInputError, LaunchError, NotFoundError, NotSavedError, Shard
from shardline.limits import MIB
from shardline.worker.restore.choosing import Chooser


class Followers:
    def __init__(self, job, **options):
        self._job = job
        self._shards = [split(tensor_of(0), rank, job.size, axis=1) for rank in range(job.size)]
        self.loops = [ckpt.follow({"w": self._shards[ckpt.rank]}, **options) for ckpt in job.ranks]

    def next(self):
        (step,) = set(self._job.each(lambda ckpt: next(self.loops[ckpt.rank])))
        assert np.array_equal(np.hstack([each.data for each in self._shards]), tensor_of(step))
        return step


def test_a_slow_follower_gets_every_step_and_keeps_the_best(store, run, caplog):
    admin = Admin(store.store)
    with store.launch(run, 2, keep_last=1) as job, store.launch(run, 3, read_only=True) as readers:
        first = in_background((followers := Followers(readers, every=2)).next)
        eventually(lambda: "waits for its first" in caplog.text)
        for step in range(1, 8):
            job.commit(step)
        assert [first.result(PATIENCE), followers.next()] == [2, 4]
        job.commit(8)
        readers.each(lambda ckpt: ckpt.keep(4))
        assert followers.next() == 6 and "skip" not in caplog.text
        reasons = [["operator"], ["follower"], ["keep_last", "follower"]]  # once the leader knows that all have left 4
        eventually(lambda: [each.reasons for each in admin.checkpoints(run)] == reasons)

        followers.loops.clear()
        eventually(lambda: admin.checkpoints(run)[1].reasons == [])
        job.begin(9)
        job.ranks[0].keep(9)
        job.each(lambda ckpt: ckpt.wait())
        job.commit(10)
        assert job.ranks[0].steps() == [4, 9, 10]


def test_a_follower_of_held_reads_each_snapshot_once_and_has_none_committed(store, run):
    with store.launch(run, 2) as job, store.launch(run, 3, read_only=True) as readers:
        following = in_background((followers := Followers(readers, held=True)).next)
        assert snapshot(job, 1) == {"held"} and following.result(PATIENCE) == 1
        assert snapshot(job, 2, 3) == {"held"} and followers.next() == 3
        assert job.ranks[0].steps() == []
        following, restores = in_background(followers.next), readers.ranks[0]._protocol.member.restores_done
        Admin(store.store).flush(run)
        with pytest.raises(TimeoutError):
            following.result(1)
        assert readers.ranks[0]._protocol.member.restores_done == restores
        job.commit(4)
        assert following.result(PATIENCE) == 4
        followers.loops.clear()
        with pytest.raises(InvalidInputError, match="leave `every` out"):
            next(readers.ranks[0].follow({}, 2, held=True))


def test_a_follower_of_held_leaves_a_snapshot_that_a_rewind_has_abandoned(store, run):
    with store.launch(run, 2) as job, store.launch(run, 3, read_only=True) as readers:
        job.commit(1)
        followers = Followers(readers, held=True)
        assert snapshot(job, 2) == {"held"} and followers.next() == 2
        Admin(store.store).rewind(run, 1)
        assert in_background(followers.next).result(PATIENCE) == 1
        followers.loops.clear()
        for ckpt in job.ranks:
            with pytest.raises(NotSavedError):
                ckpt.close()


def test_a_follower_of_held_passes_over_the_steps_that_a_restart_makes_again(store, run):
    with store.launch(run, 2) as job, store.launch(run, 3, read_only=True) as readers:
        job.commit(1)
        followers = Followers(readers, held=True)
        assert snapshot(job, 2, 3) == {"held"} and followers.next() == 3
        with store.launch(run, 2) as restart:
            restart.each(lambda ckpt: ckpt.restore({}, 1))
            assert snapshot(restart, 2) == {"held"}
            following = in_background(followers.next)
            with pytest.raises(TimeoutError):
                following.result(2)
            restart.commit(3)
            assert snapshot(restart, 4) == {"held"} and following.result(PATIENCE) == 4
        followers.loops.clear()
        for ckpt in job.ranks:
            with contextlib.suppress(LaunchError, NotSavedError):
                ckpt.close()


@pytest.mark.parametrize("has_a_commit", [True, False])
def test_a_follower_of_held_does_not_go_back_when_the_job_overwrites_its_only_arena(
    tmp_path, monkeypatch, has_a_commit
):
    def take(step, differs=0):
        def state_of(rank):
            return {"w": Shard(np.full(MIB, step), (2 * MIB,), (rank * MIB,)), "b": np.full(1, rank * differs)}

        return set(job.each(lambda ckpt: ckpt.snapshot(step, state_of(ckpt.rank)).wait(PATIENCE).status))

    def overwrite_first(chooser, pin):
        if pin.held and pin.held.step == 3:
            assert take(4, differs=1) == {"failed"}
            lost.append(pin.number)
        return pinned(chooser, pin)

    pinned, state, lost = Chooser._pinned, {"w": np.full(2 * MIB, 0)}, []
    monkeypatch.setattr(Chooser, "_pinned", overwrite_first)
    settings = {"SHARDLINE_MEMORY_BUDGET": "20MiB", "SHARDLINE_DISK_WRITES": "0", "SHARDLINE_SPILL_DIR": str(tmp_path)}
    with (
        Hosted(str(tmp_path / "store"), tmp_path / "logs", **settings) as store,
        store.launch("run", 2, hosts=1) as job,
        store.launch("run", 1, read_only=True) as readers,
    ):
        assert take(1) == {"staged"}
        if has_a_commit:
            Admin(store.store).flush("run")
        steps = readers.ranks[0].follow(state, held=True)
        assert take(2) == {"staged"} and next(steps) == 2 and take(3) == {"staged"}
        following = in_background(lambda: next(steps))
        eventually(lambda: lost and readers.ranks[0]._protocol.member.restores_done > lost[0])
        assert state["w"][-1] == 1 if has_a_commit else job.ranks[0].steps() == []
        assert take(5) == {"staged"} and following.result(PATIENCE) == 5 and (state["w"] == 5).all()
        steps.close()


def test_one_rank_keeps_its_step_though_the_others_have_gone_on(store, run):
    with store.launch(run, 1, keep_last=1) as job, store.launch(run, 2, read_only=True) as readers:
        job.commit(1)
        slow, fast = (followers := Followers(readers)).loops
        assert followers.next() == 1
        for step in 2, 3, 4:
            job.commit(step)
            assert next(fast) == step
        job.commit(5)
        readers.ranks[0].keep(1)
        assert [next(slow), next(slow)] == [2, 3]
        readers.ranks[0].keep(3)
        assert [next(slow), followers.next()] == [4, 5]
        eventually(lambda: [each.step for each in Admin(store.store).checkpoints(run) if each.reasons] == [1, 3, 5])


def test_a_follower_says_what_it_skips_and_goes_on_after_a_rewind(healthy, run, caplog):
    with healthy.launch(run, 1, keep_last=1) as job, healthy.launch(run, 2, read_only=True) as readers:
        job.commit(1)
        followers = Followers(readers)
        assert followers.next() == 1
        for step in range(2, 21):
            job.commit(step)
        assert job.ranks[0].steps() == [*range(1, 18), 20]
        assert followers.next() == 2 and caplog.text.count("has to skip 2 of the steps") == 2
        job.ranks[0].restore({}, 3, rewind=True)
        job.commit(4)
        assert [followers.next(), followers.next()] == [3, 4] and "has to skip 15 of the steps" in caplog.text


def test_bad_input_is_refused_and_changes_nothing(healthy, run):
    with healthy.launch(run, 1) as job, healthy.launch(run, 2, read_only=True) as readers:
        job.commit(1)
        first, second = readers.ranks
        for every in 0, -1, 1.5, "2", None:
            with pytest.raises(InvalidInputError, match="`every` must be an integer"):
                first.follow({}, every)
        for step in "held", None, 1.0:
            with pytest.raises(InvalidInputError, match="`step` must be an integer"):
                first.keep(step)
        with pytest.raises(NotFoundError, match="has no step 2"):
            first.keep(2)
        loop = first.follow({})
        assert next(loop) == 1
        with pytest.raises(InvalidInputError, match="same `every`"):
            next(second.follow({}, every=2))
        with pytest.raises(InvalidInputError, match="following its run already"):
            next(first.follow({}))
        first.close()
        with pytest.raises(InvalidInputError, match="is closed"):
            next(loop)
        Admin(healthy.store).rewind(run, 1)
        with pytest.raises(LaunchError, match="is fenced"):
            job.ranks[0].keep(1)
    assert [(each.step, each.kept) for each in Admin(healthy.store).checkpoints(run)] == [(1, False)]
