"""The leader's decisions about snapshots, in orders of events that the simulator needed a thousand seeds to find."""

import random

import pytest

from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.mirroring import Mirroring
from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.coordinator.launch.snapshots import needless, parts_for_partners
from shardline.format.records import Attempt, SaveOutcome
from shardline.limits import FALLBACK_SECONDS
from shardline.protocol.coordinator_api import HostSave, PartFailure, SnapshotOutcome, UploadGrant, UploadResult
from shardline.protocol.summaries import AlikeSaves


def part(attempt: Attempt, rank: int, upload: UploadGrant | None = None, is_mirror: bool = False) -> HostSave:
    report = UploadResult(upload, [], b"", "") if upload else None
    return HostSave(attempt, [rank], 600, 0, [()], bytes([rank]), report, is_mirror=is_mirror)


def test_a_partner_s_report_of_an_earlier_upload_does_not_hide_the_owner_s_of_this_one() -> None:
    """The second try of a rescue waited for that part until its deadline, and the restart waited with it."""
    attempt = Attempt(1, 0, 0, True)
    first, second = (UploadGrant(attempt, serial, b"plan") for serial in (1, 2))
    barrier = SaveBarrier(attempt, 1, Membership(), 0, 600)
    barrier.add(AlikeSaves.of([(1, part(attempt, 0, second))]), now=0)
    barrier.add(AlikeSaves.of([(2, part(attempt, 0, first, is_mirror=True))]), now=0)
    assert [each.upload for each in barrier.reports(second) or ()] == [second]


def test_each_of_an_agent_s_mirrors_fails_by_itself() -> None:
    """One mirror's old failure hid another's new one, so a rescue waited for that until its deadline."""
    attempt = Attempt(1, 0, 0, True)
    barrier, upload = SaveBarrier(attempt, 2, Membership(), 0, 600), UploadGrant(attempt, 6, b"plan")
    barrier.add(AlikeSaves.of([(0, part(attempt, 0, upload))]), now=0)
    for agent, rank, serial in (1, 1, 6), (2, 1, 6), (2, 0, 4):
        (told := part(attempt, rank, is_mirror=agent == 2)).failure = PartFailure(
            SaveOutcome(attempt, "failed"), serial
        )
        barrier.add(AlikeSaves.of([(agent, told)]), now=0)
    assert barrier.why_part_failed(upload)


@pytest.mark.parametrize(("second_outcome", "step_mirrored"), [(None, 1), ("held", 3), ("staged", 3)])
def test_a_leader_does_not_mirror_a_snapshot_that_its_predecessor_has_passed(
    second_outcome: SnapshotOutcome | None, step_mirrored: int
) -> None:
    """The hosts had dropped the first on the old leader's word, so no later one was held for a minute."""
    membership, snapshots = Membership(), []
    for step in 1, 2, 3:
        barrier = SaveBarrier(attempt := Attempt(step, 0, 0, True), 2, membership, 0, 600)
        for agent in 0, 1:
            membership.hear_agent(agent, 1, f"host{agent}:1")
            barrier.add(AlikeSaves.of([(agent, part(attempt, rank=agent))]), 0)
        snapshots.append(LeaderSave(barrier, StateOnLeader.STAGED, sequence=step))
    snapshots[1].outcome = second_outcome
    (mirroring := Mirroring(membership)).advance(snapshots, 0)
    assert mirroring.attempt == snapshots[step_mirrored - 1].attempt


def test_a_snapshot_that_a_host_has_given_up_does_not_displace_the_one_before() -> None:
    barriers = (SaveBarrier(Attempt(step, 0, 0, True), 1, Membership(), 0, 600) for step in (1, 2))
    first, second = (LeaderSave(each, StateOnLeader.STAGED, each.attempt.step, outcome="staged") for each in barriers)
    first.barrier.add(AlikeSaves.of([(0, sealed := part(first.attempt, 0))]), now=0)
    sealed.sealed_for = first.barrier.plan_digest()
    first.barrier.add(AlikeSaves.of([(0, sealed)]), now=0)
    assert not needless([first, second], committed_sequence=0, now=0)
    second.barrier.add(AlikeSaves.of([(0, told := part(second.attempt, 0))]), now=0)
    assert not needless([first, second], committed_sequence=0, now=0)
    told.sealed_for = second.barrier.plan_digest()
    second.barrier.add(AlikeSaves.of([(0, told)]), now=0)
    assert needless([first, second], committed_sequence=0, now=0) == [first]
    second.refusal = SaveOutcome(second.attempt, "failed")
    assert needless([first, second], committed_sequence=0, now=0) == [second]


@pytest.mark.parametrize("seed", range(10))
def test_the_silent_parts_are_those_that_a_look_at_all_would_find(seed: int) -> None:
    chance, membership, attempt = random.Random(seed), Membership(), Attempt(1, 0, 0, True)
    barrier, upload = SaveBarrier(attempt, 6, membership, 0, 600), UploadGrant(attempt, 1, b"plan")
    for rank in range(6):
        membership.hear_agent(rank, 0)
        barrier.add(AlikeSaves.of([((rank + 1) % 6, part(attempt, rank, is_mirror=True))]), 0)
    for now in (tick / 2 for tick in range(200)):
        membership.hear_agent(agent := chance.randrange(6), now + chance.choice([0, 3]))
        is_mirror = chance.random() < 0.5
        told = part(attempt, (agent - is_mirror) % 6, upload if chance.random() < 0.02 else None, is_mirror)
        if chance.random() < 0.04:
            told.failure = PartFailure(SaveOutcome(attempt, "failed"), chance.choice([None, 1]))
        barrier.add(AlikeSaves.of([(agent, told)]), now)
        able = {digest: barrier.able_holders(each, upload) for digest, each in barrier.unreported(upload).items()}
        for seconds in chance.sample([FALLBACK_SECONDS, 5, 10], 2):
            heard = {
                at: [each for each in its if membership.silence(each.agent, now) <= seconds] for at, its in able.items()
            }
            assert barrier.silent_ranks(now, seconds, upload) == {at[0] for at in heard if not heard[at]}
            if seconds == FALLBACK_SECONDS:
                expected = [at for at in heard if all(each.is_mirror for each in heard[at])]
                assert parts_for_partners(LeaderSave(barrier, upload=upload), membership, now) == expected
