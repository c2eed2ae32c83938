"""A run's stored plan (coordinator/launch/stored_plans.py)."""

from shardline.coordinator.records.rules.launches import find_launch, why_fenced
from shardline.format.records import Run, StoredPlan


def may_store_a_plan(run: Run, token: str) -> bool:
    """The rescue of a fenced launch must not displace the plan of the job that runs."""
    return (launch := find_launch(run, token)) is not None and not why_fenced(run, launch)


def begin_plan(run: Run, token: str, digest: bytes) -> StoredPlan | None:
    """The last plan's serial dies with this, whether its write has ended or not."""
    if not may_store_a_plan(run, token):
        return None
    run.plan, run.next_serial = StoredPlan(digest, run.next_serial), run.next_serial + 1
    return run.plan


def finish_plan(run: Run, whole: StoredPlan) -> None:
    if run.plan and run.plan.serial == whole.serial:
        run.plan = whole
