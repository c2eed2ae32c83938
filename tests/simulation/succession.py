"""Checks each change of a run's record against the rules for a job's first save and for retention."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from shardline.format.records import Checkpoint, Run
from simulation.cluster import Cluster
from simulation.history import History, Launch, Restore


class Succession:
    """It keeps its own account of what has been each run's latest, and of what the programs have restored."""

    def __init__(self, cluster: Cluster, history: History) -> None:
        self._cluster, self._history = cluster, history
        self._latest: defaultdict[str, list[tuple[int, Launch | str | None]]] = defaultdict(lambda: [(0, "commit")])
        """Serials in order, each with "commit" or with the launch that rewound to it. An operator is None."""
        self._pinned: dict[tuple[Launch | None, int], tuple[int, int | None]] = {}
        self._committed: defaultdict[Launch | None, list[tuple[int, int | None]]] = defaultdict(list)
        """Both have serials and steps. A restore that found nothing has serial 0 and no step."""
        self._snapshots: dict[tuple[Launch | None, int], tuple[int, int]] = {}
        """The epoch and sequence of each that was pinned. It counts as the commit before it, until it has its own."""
        self._accepted: set[Launch] = set()
        self.ages: dict[int, int] = {}
        """Each checkpoint's place in the order of commits, by identity."""

    def follow(self, before: Run, run: Run) -> Iterator[str]:
        """Take note of the change, and yield a sentence for a save that should have been refused."""
        for each in sorted(run.checkpoints, key=lambda each: each.serial):
            self.ages.setdefault(each.identity, len(self.ages))
        for record in run.launches:
            launch = self._launch(run, record.epoch) if record.pins or record.epoch == run.writer_epoch else None
            for pin in record.pins:
                found = pin.checkpoint
                self._pinned[launch, pin.number] = (found.serial, found.saved_step) if found else (0, None)
                if pin.held:
                    self._snapshots[launch, pin.number] = pin.held.epoch, pin.held.sequence
                if pin.held and not found:
                    self._pinned[launch, pin.number] = pin.point.serial, pin.held.step
            if launch and (record.open or record.is_accepted) and launch not in self._accepted:
                self._accepted.add(launch)
                step = record.open.attempt.step if record.open else self._highest_step(launch)
                if run.checkpoints and not launch.overwrite and not self._continues(launch, step):
                    yield f"step {step} of {launch} is accepted, but does not continue the run"
        if run.checkpoints[-1:] != before.checkpoints[-1:] and run.checkpoints:
            latest, writer = run.checkpoints[-1], self._launch(run, run.writer_epoch)
            self._latest[run.name].append((latest.serial, writer if latest in before.checkpoints else "commit"))
            if latest not in before.checkpoints:
                self._committed[self._launch(run, latest.epoch)].append((latest.serial, latest.step))
                made = [(each.epoch, each.committed_sequence) for each in run.launches if each.epoch == latest.epoch]
                for (launch, number), snapshot in self._snapshots.items():
                    if launch and launch.run == run.name and snapshot in made:
                        self._pinned[launch, number] = latest.serial, latest.step

    def start_over(self, run: Run) -> None:
        """The catalog was lost or recovered, so the account of what came before the run's latest step is void."""
        self._latest[run.name] = [(run.checkpoints[-1].serial if run.checkpoints else 0, "commit")]

    def _launch(self, run: Run, epoch: int) -> Launch | None:
        name = next((each.token for each in run.launches if each.epoch == epoch), None)
        return next((each for each in self._history.launches if each.name == name), None)

    def _highest_step(self, launch: Launch) -> int:
        """The record does not say which of a launch's snapshots was accepted."""
        return max(each.step for each in self._history.versions.values() if each.launch is launch)

    def _continues(self, launch: Launch, step: int) -> bool:
        job = [each for each in self._history.launches if each.job is launch.job]
        returned = (each for each in self._history.restores if each.launch in job and each.ended < float("inf"))
        points = [self._pinned.get((each.launch, each.number)) or self._unpinned(each) for each in returned]
        points += [point for each in job for point in self._committed[each]]
        return any((found is None or found <= step) and self._is_fresh(launch, serial) for serial, found in points)

    def _unpinned(self, restore: Restore) -> tuple[int, int | None]:
        """What a reader has got whose pin the storage has refused."""
        if (version := restore.version) is None:
            return 0, None
        made = (*self._committed[None], *self._committed[version.launch])
        return [each for each in made if each[1] == version.step][-1]

    def _is_fresh(self, launch: Launch, serial: int) -> bool:
        changes = self._latest[launch.run]
        if self._cluster.excuses("step restored from before a catalog loss", serial not in dict(changes)):
            return True
        last = max(number for number, (latest, _) in enumerate(changes) if latest == serial)
        since = [cause for _, cause in changes[last + 1 :]]
        rewinders = [cause for cause in since if cause != "commit"]
        is_own = all(isinstance(each, Launch) and each.job is launch.job for each in rewinders)
        return since.count("commit") < 3 and is_own


def wrongly_abandoned(before: Run, run: Run) -> list[int]:
    """Retention may delete abandoned steps first, so the record must not list more of them than a rewind went past."""
    added = [each for each in run.checkpoints if each.serial in set(run.abandoned) - set(before.abandoned)]
    if not added or (latest := run.checkpoints[-1]) not in before.checkpoints:  # a commit abandons nothing
        return [each.step for each in added]
    return [each.step for each in added if each.serial <= latest.serial and _is_no_further(each, latest)]


def _is_no_further(one: Checkpoint, other: Checkpoint) -> bool:
    return one == other or one.saved_step < other.saved_step


def why_retention_is_wrong(gone: Checkpoint, before: Run, run: Run, launch: Launch | None, ages: dict[int, int]) -> str:
    """The launch has made the run's latest commit, and is None for an import."""
    abandoned, keep_last = set(before.abandoned), (launch and launch.keep_last) or before.retention.keep_last
    if gone.step == run.checkpoints[-1].step:
        is_protected = gone.step in before.kept_steps and gone.step not in before.periodic_steps
        may_replace = launch is None or (launch.overwrite and gone.serial not in abandoned)
        return "though an operator had kept it" if is_protected and not may_replace else ""
    if launch is None:
        return "though an import retires nothing"

    def worth(checkpoint: Checkpoint) -> tuple[bool, int]:
        return checkpoint.serial not in abandoned, ages[checkpoint.identity]

    if run.checkpoints[-1].is_rescue and not gone.is_rescue:
        return "though a rescued commit retires no ordinary one"
    better = Counter(each.is_rescue for each in run.checkpoints if worth(each) > worth(gone))
    if run.retention.keep_last != keep_last or max(better[False], better[gone.is_rescue]) < keep_last:
        return f"though it was among the last {keep_last}"
    own = next((each for ended_by, each in before.earlier_retentions if gone.serial < ended_by), before.retention)
    better = Counter(each.is_rescue for each in (*before.checkpoints, run.checkpoints[-1]) if worth(each) > worth(gone))
    if max(better[False], better[gone.is_rescue]) < own.keep_last:
        return f"though it was committed under keep_last={own.keep_last}"
    rivals = (each for each in (*before.checkpoints, run.checkpoints[-1]) if gone.is_rescue or not each.is_rescue)
    if len({each.step for each in rivals if each.step > gone.step}) < (count := max(keep_last, own.keep_last)):
        return f"though it was among the highest {count}"
    return ""
