"""The metrics of runs, which a leader serves on every kind of store."""

from collections.abc import Iterator, Mapping

from shardline.coordinator.context import LeaderContext, RunMeasurements
from shardline.coordinator.launch.state import LaunchState
from shardline.coordinator.status import hosts
from shardline.coordinator.status.activity import Activity
from shardline.coordinator.status.copies import archive_trouble
from shardline.protocol.coordinator_api import LaunchId
from shardline.rpc.metrics import Metric

_OF_SAVES = ("committed", "skipped", "failed")
_OF_SNAPSHOTS = ("held", "staged", "unmirrored", "skipped", "failed")
"""A launch that has turned the mirror off counts as "unmirrored", so that its choice sets off no alert."""
_RISKS = ("commits_failing", "commits_overdue", "not_sound")
_OF_RUNS = {
    "held_step": "The newest snapshot that is held.",
    "held_age_seconds": "Since that snapshot was taken.",
    "steps_at_risk": "From the latest commit to the newest step that the job has staged.",
    "stall_seconds": "Of the last save or snapshot, on its slowest rank.",
    "commit_seconds": "Of the last commit.",
    "restore_seconds": "Of the last restore.",
    "archived_step": "The step that the archive has last been given.",
    "archive_lag_seconds": "From the commit of that step, or else the job's start, to the latest commit.",
}


def of_runs(context: LeaderContext, launch_states: Mapping[LaunchId, LaunchState]) -> Iterator[Metric]:
    activity, runs = Activity(context, launch_states), context.records.runs
    infos, figures = activity.runs(), {run: context.figures.get(run) or RunMeasurements() for run in runs}
    latest = {name: run.checkpoints[-1] for name, run in runs.items() if run.checkpoints}
    saves = {(run, status): figures[run].saves[status] for run in runs for status in _OF_SAVES}
    snapshots = {(run, status): figures[run].snapshots[status] for run in runs for status in _OF_SNAPSHOTS}
    risks = {(info.run, code): any(each.code == code for each in info.risks) for info in infos for code in _RISKS}
    writers = dict.fromkeys(runs, 0)
    for launch, session in launch_states.items():
        writers[launch.run] = writers.get(launch.run, 0) + session.count_writers()
    in_flight = sum(len(session.saves.ledger.in_flight()) for session in launch_states.values())
    committed_at = {run: each.committed_at for run, each in latest.items()}
    failing = {name: bool(archive_trouble(run)) for name, run in runs.items()}

    yield Metric("at_risk", "Whether `shardline status --check` finds that cause.", risks, "run cause")
    yield Metric("saves_total", "Saves decided by this leader.", saves, "run status")
    yield Metric("snapshots_total", "Snapshots decided by this leader.", snapshots, "run status")
    for name, text in _OF_RUNS.items():
        known = {each.run: value for each in infos if (value := getattr(each, name)) is not None}
        yield Metric(name, text, known, "run")
    yield Metric("archive_failing", "Whether the run's archive fails or is too slow.", failing, "run")
    yield Metric("saves_in_flight", "Saves that have no outcome yet.", in_flight)
    yield Metric("writers", "Ranks that may save.", writers, "run")
    yield from hosts.metrics(launch_states)
    yield Metric("checkpoints", "Kept.", {name: len(run.checkpoints) for name, run in runs.items()}, "run")
    yield Metric("last_commit_timestamp_seconds", "By the clock of the leader then.", committed_at, "run")
    yield Metric("last_commit_step", "The latest step.", {run: each.step for run, each in latest.items()}, "run")
    yield Metric("last_commit_bytes", "Without parity.", {run: each.size for run, each in latest.items()}, "run")
    yield Metric("pins", "Restores that hold a checkpoint.", len(activity.pins()))
