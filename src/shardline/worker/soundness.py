"""What a rank tells its program of NaNs."""

from shardline.errors import NotFoundError
from shardline.format.records import Pin, SaveOutcome
from shardline.format.soundness import why_none_is_sound
from shardline.worker.logs import log

_ADVICE = (
    'Retention spares the newest sound step, and `restore(state, "sound", rewind=True)` or `shardline rewind RUN '
    "sound` goes back to it. If those NaNs mean nothing, name their tensors in `may_be_nan`."
)


class FirstNaN:
    """Warns of the first commit with a NaN, and again only once a sound one has come in between."""

    def __init__(self) -> None:
        self._serial, self._has_warned = 0, False

    def hear(self, outcome: SaveOutcome) -> None:
        if outcome.point and outcome.point.serial > self._serial:  # an agent repeats what it has said
            if outcome.nans and not self._has_warned:
                log.warning("Step %d is committed, but has %s. %s", outcome.attempt.step, outcome.nans, _ADVICE)
            self._serial, self._has_warned = outcome.point.serial, bool(outcome.nans)


def report_choice(run: str, pin: Pin) -> None:
    """Say how far back "sound" has gone, or raise if it has found nothing."""
    if (latest := pin.passed_step) is None:
        return
    if pin.checkpoint is None:
        raise NotFoundError(why_none_is_sound(run))
    log.warning("%s", describe_way_back(run, pin.checkpoint.step, latest))


def describe_way_back(run: str, sound: int, latest: int) -> str:
    distance = f"{abs(latest - sound)} step{'s' * (abs(latest - sound) != 1)} {'before' if sound < latest else 'after'}"
    return f"The newest sound step of run {run!r} is {sound}. That is {distance} its latest, {latest}, which has NaNs."


def warn_of_restored(pin: Pin) -> None:
    if pin.checkpoint and pin.checkpoint.nans:
        log.warning("The restored step %d has %s. %s", pin.checkpoint.step, pin.checkpoint.nans, _ADVICE)
