"""What the two stores of a copy are asked. A job's token will do, and each request is safe to repeat."""

from typing import Literal, Self

import msgspec

from shardline.format import ancestry
from shardline.format.records import Checkpoint, Natural, Retention, Run, SaveId
from shardline.format.segments import Segment
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.messages import Message

Copied = dict[Natural, tuple[Segment, ...]]
"""By the number of a piece, the target's segments that hold its bytes."""
Piece = tuple[Natural, Natural]
"""The unit of a copy: these sections of the save, from the first to before the second. They lie in one segment."""
Purpose = Literal["copy", "archive", "earlier", "overwrite", "overwrite_steps"]
"""With "earlier", an archive marks a kept or spared step that it has, or replaces its older try at that step.

The last two are for the archive of a job that was started with `overwrite`: its first copy, and its later ones.
"""


class LocateManifest(Message):
    """Answered by the `Placements` of the manifest's own segments."""

    save: SaveId


class GetHistory(Message):
    """Answered by `History`."""

    run: str
    will_write: bool = False
    """A token that may only read the run is then refused."""


class History(Message):
    latest: Checkpoint | None
    lines: ancestry.Lines
    retention: Retention
    id: Natural
    """As `Run.history`."""
    is_archive: bool
    """Whether its latest came from another store before record format 7, through a job or the verb `copy`."""
    spared: tuple[int, ...]
    kept: tuple[int, ...]
    periodic: tuple[int, ...]
    """The identities of the checkpoints that a trainer spares, that somebody has kept, and that `keep_every` has."""
    inherited: ancestry.Lines
    lost: list[int]
    released: list[int]
    highest_step: int | None
    steps: dict[int, int]
    """Those of all its checkpoints, by identity."""

    @classmethod
    def of(cls, run: Run) -> Self:
        latest = run.checkpoints[-1] if run.checkpoints else None
        spared, kept, periodic = (
            tuple(each.identity for each in run.checkpoints if each.step in steps)
            for steps in ({*run.spared_steps}, {*run.kept_steps} - {*run.periodic_steps}, {*run.periodic_steps})
        )
        is_archive = run.is_archive or bool(latest and latest.original and not run.lines)
        descent = latest, ancestry.lines_of(run), run.retention, run.history, is_archive
        steps = {each.identity: each.step for each in run.checkpoints if each.manifest}
        return cls(*descent, spared, kept, periodic, run.inherited, run.lost, run.released, run.highest_step, steps)

    def lacking_in(self, archive: Self) -> dict[int, int]:
        """The kept and spared `steps` that the archive has without that mark, or as another try."""
        if not (archive.latest and self.continues(archive)):
            return {}
        unmarked = ({*self.spared} - {*archive.spared}) | ({*self.kept} - {*archive.kept})
        earlier = {step for step in archive.steps.values() if step < archive.latest.step}
        return {
            identity: step
            for identity, step in self.steps.items()
            if identity in unmarked and (step in earlier or identity == archive.latest.identity)
        }

    def missed_by(self, archive: Self) -> list[int]:
        """The kept steps that the archive has gone past without a copy."""
        absent = {self.steps[identity] for identity in self.kept}.difference(archive.steps.values())
        return sorted(step for step in absent if archive.latest and step < archive.latest.step)

    def up_to(self, checkpoint: Checkpoint) -> Self:
        """The latest also stands for the steps that a rewind to it went past."""
        if self.latest and self.latest.identity == checkpoint.identity:
            return self
        return msgspec.structs.replace(self, latest=checkpoint, lines=ancestry.up_to(self.lines, checkpoint))

    def with_earlier(self, before: Self) -> Self:
        """A later commit changes neither what was spared beside this latest, nor what a rewind to it went past."""
        is_same = self.latest and before.latest and self.latest.identity == before.latest.identity
        spared = tuple(sorted({*self.spared, *before.spared}))
        return msgspec.structs.replace(self, spared=spared, lines=before.lines if is_same else self.lines)

    def continues(self, archive: Self) -> bool:
        """Whether this run has gone on from the archive's latest, or a user has turned it away from that."""
        return archive.latest is None or ancestry.includes(self.lines, archive.latest)

    def is_ahead_of_older(self, archive: Self) -> bool:
        """An archive from before record format 7 shows only where its run began, so this is no proof of descent."""
        if not (self.latest and archive.latest and archive.is_archive and archive.id == self.id):
            return False
        highest = max(self.latest.step, self.highest_step or self.latest.step)
        if highest == archive.latest.step:  # the run has turned back from its first save of that step
            return not archive.latest.is_redone and (self.latest.step < highest or self.latest.is_redone)
        return highest > archive.latest.step

    def advice(self, step: int) -> str:
        """What to do with this run if it does not continue an archive that is at that step."""
        way = "bring that step here with `shardline copy`."
        if self.latest and self.latest.step >= step:
            way = (
                f"`shardline rewind` this store from step {self.latest.step} to that one, once `shardline copy` has "
                "brought it here. Retention then takes the later steps here. To spare them, or if this store has "
                f"another step {step}, copy to a new store and go on there instead."
            )
        return (
            f"To resume from there, {way} To go on with this store's run, choose another archive, or pass "
            "`overwrite=True`, with which this job's checkpoints replace the archive's."
        )


class Offer(msgspec.Struct, frozen=True):
    checkpoint: Checkpoint
    """As its source has it."""
    history: History
    """The source's, up to that checkpoint. For an "earlier" one it is whole."""
    purpose: Purpose


class OpenCopy(Message):
    """Answered by `CopyState`. If an earlier copy of that checkpoint is unfinished, this goes on with it."""

    run: str
    offer: Offer


class NoteCopy(Message):
    """Record these segments for a later try. Answered by `CopyState`, which then lists none."""

    save: SaveId
    copied: Copied


class CommitCopy(Message):
    """Answered by `CopyState`."""

    save: SaveId
    offer: Offer
    segments: list[Segment]
    manifest: tuple[Segment, ...]


class CopyState(Message):
    serial: int
    is_committed: bool
    is_latest: bool
    nodes: NodeSet
    copied: Copied = {}


ToTarget = OpenCopy | NoteCopy | CommitCopy
