"""What exempts a checkpoint from retention goes with it into another store. Pure."""

from collections.abc import Collection

from shardline.coordinator.records.rules.keeping import is_protected
from shardline.format import ancestry
from shardline.format.records import Checkpoint, Run
from shardline.protocol.copy_api import History, Offer


def bring(run: Run, offer: Offer) -> None:
    """A plain copy is kept or spared here as it was in its source, until somebody releases it here."""
    step, identity, theirs = offer.checkpoint.step, offer.checkpoint.identity, offer.history
    periodic = () if step in run.kept_steps else theirs.periodic  # that mark would weaken an operator's
    marked = (*theirs.kept, *periodic), periodic, theirs.spared
    for steps, identities in zip((run.kept_steps, run.periodic_steps, run.spared_steps), marked, strict=True):
        if identity in identities and step not in steps:
            steps.append(step)


def follow(run: Run, offer: Offer) -> None:
    """An archive keeps and spares what its source does now, so no release can miss it."""
    run.spared_steps = _marked_after(run, offer, run.spared_steps, offer.history.spared)
    run.spared_steps += [step for step in _awaiting_their_new_try(run, offer) if step not in run.spared_steps]
    kept = set(_marked_after(run, offer, run.kept_for_source, offer.history.kept))
    own = set(run.kept_steps).difference(run.kept_for_source, kept.intersection(run.periodic_steps))
    run.periodic_steps = [step for step in run.periodic_steps if step in own]
    run.kept_steps, run.kept_for_source = sorted(own | kept), sorted(kept - own)
    if offer.checkpoint.identity in offer.history.periodic:  # a run that has been moved may have no `keep_every` yet
        bring(run, offer)


def follow_for_one(run: Run, offer: Offer) -> None:
    """Like `follow`, but it releases nothing, since the archive's latest may name a step that has been released."""
    step, identity = offer.checkpoint.step, offer.checkpoint.identity
    if identity in offer.history.spared and step not in run.spared_steps:
        run.spared_steps.append(step)
    if identity in offer.history.kept and not is_protected(run, step):
        run.periodic_steps = [each for each in run.periodic_steps if each != step]
        run.kept_steps, run.kept_for_source = sorted({*run.kept_steps, step}), sorted({*run.kept_for_source, step})


def keep_lost(run: Run, offer: Offer) -> None:
    """Keep each step that the source has lost before it could pass its mark on, unless somebody released it here."""
    lost, marked = set(offer.history.lost).difference(run.released), {*run.kept_steps, *run.spared_steps}
    if lost and (steps := [each.step for each in run.checkpoints if each.identity in lost and each.step not in marked]):
        run.kept_steps, run.kept_for_source = sorted(run.kept_steps + steps), sorted(run.kept_for_source + steps)


def is_superseded(run: Run, offer: Offer, checkpoint: Checkpoint) -> bool:
    """Whether the source has had this checkpoint, and has saved its step again."""
    source = offer.history
    return ancestry.includes(source.lines, checkpoint) and not _cannot_release(source, History.of(run), checkpoint)


def is_released(run: Run, offer: Offer, checkpoint: Checkpoint) -> bool:
    """Whether the archive keeps it only for its source, which has let it go since."""
    is_kept = checkpoint.identity in offer.history.kept or _cannot_release(offer.history, History.of(run), checkpoint)
    return checkpoint.step in run.kept_for_source and not is_kept


def _awaiting_their_new_try(run: Run, offer: Offer) -> list[int]:
    """The source has saved these again and kept them. Each holds the place for the "earlier" copy that follows."""
    source = offer.history
    kept = {source.steps[identity] for identity in source.kept}
    older = (each for each in run.checkpoints if each.step in kept and each.identity not in source.steps)
    return [each.step for each in older if each.step < offer.checkpoint.step and is_superseded(run, offer, each)]


def _marked_after(run: Run, offer: Offer, so_far: Collection[int], identities: Collection[int]) -> list[int]:
    others, ours = [each for each in run.checkpoints if each.step != offer.checkpoint.step], History.of(run)
    steps, marked = set(so_far), set(identities)
    marked.update(each.identity for each in others if each.step in steps and _cannot_release(offer.history, ours, each))
    return [each.step for each in (*others, offer.checkpoint) if each.identity in marked]


def _cannot_release(source: History, archive: History, checkpoint: Checkpoint) -> bool:
    """A source releases a step by no longer listing it. That counts only if it has had the step, and has not lost it.

    Only one that overwrites the archive's run ends what it does not know. A copy must have given way to a new save of
    its step, since whoever merely clears away a fetched copy counts on the archive's.
    """
    is_saved_again = checkpoint.identity not in source.steps and checkpoint.step in source.steps.values()
    has_given_way = is_saved_again and checkpoint.identity in source.released
    is_inherited = ancestry.includes(source.inherited, checkpoint) and not has_given_way
    if checkpoint.identity in source.lost or is_inherited:
        return True
    return source.continues(archive) and not ancestry.includes(source.lines, checkpoint)
