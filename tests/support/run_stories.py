"""Random work on a run's record and its archive's over many days, with an account of each step's true parent."""

import contextlib
import random
from itertools import count

import msgspec

from shardline.catalog import forks
from shardline.coordinator.records import arrivals, doubts, rules
from shardline.coordinator.records.interface import copy_of
from shardline.errors import RefusedError
from shardline.format.records import Attempt, Checkpoint, NaNs, RetentionChange, Run
from shardline.format.run_log import Entry
from shardline.format.segments import Segment
from shardline.protocol.copy_api import History, Offer, Terms

DAY = 24 * 3600
KEEP_LAST = 2


def identities(run: Run) -> set[int]:
    return {each.identity for each in run.checkpoints}


class Story:
    """Its sets hold identities. A job has one rank, and keeps the last step of every day."""

    def __init__(self, seed: int) -> None:
        self.draw, self.ids, self.now = random.Random(seed), count(1), 0.0
        self.entry, self.archive, self.backup = Entry(Run("run"), ids=(0,)), Run("run"), Run("run")
        self.parents: dict[int, int] = {}
        self.made: dict[int, Checkpoint] = {}
        self.kept, self.passed, self.archived = set[int](), set[int](), set[int]()
        self.must_make_way = set[int]()
        """Of `passed`, those that were kept, and lay above the step of a rewind."""
        self.unpromised = set[int]()
        """What a save has replaced, or a commit has found passed. The manual lets those go."""
        self.successors = set[int]()
        """The last of each day among what the last commit has found listed and not passed."""
        self.start()

    @property
    def run(self) -> Run:
        return self.entry.run

    def ancestry(self, identity: int) -> list[int]:
        """Oldest first, and itself last."""
        return [*self.ancestry(self.parents[identity]), identity] if identity else []

    def dailies(self) -> set[int]:
        return {
            *{each.committed_at // DAY: identity for identity, each in self.made.items()}.values()
        } - self.unpromised

    def act(self) -> None:
        acts = {self.commit: 24, self.keep: 4, self.release: 1, self.rewind: 5, self.start: 2, self.roll_back: 2}
        acts |= {self.begin_again: 1, self.catch_up: 10, self.back_up: 1, self.copy_back: 2, self.move: 2}
        self.draw.choices(list(acts), list(acts.values()))[0]() if self.run.checkpoints else self.commit()

    def start(self, step: int | None = None, overwrite: bool = False, restores: bool = True) -> None:
        self.token, self.sequence, self.at, points = f"job-{next(self.ids)}", 0, None, ()
        rules.begin_launch(self.run, self.token, 1, False, ())
        if restores:
            rules.pin_restore(self.run, self.token, 0, step)
            pin = self.run.launches[-1].pins.pop()
            self.at, points = pin.checkpoint, (pin.point,)
        overwrite = overwrite or self.draw.random() < 0.3
        self.intent = rules.Intent([points], overwrite, retention=RetentionChange(KEEP_LAST, keep_daily=1000))

    def roll_back(self) -> None:
        self.start(self.draw.choice(self.run.checkpoints).step, overwrite=True)

    def begin_again(self) -> None:
        self.start(overwrite=True, restores=False)

    def stray(self) -> None:
        """Other work forks within the hour, and the operator goes back to where the run had been."""
        true = self.run.checkpoints[-1].identity
        for _ in range(2):
            self.draw.choice((self.roll_back, self.begin_again))()
            self.commit(60)
        if back := [each for each in self.run.checkpoints if each.identity == true]:
            self.rewind(back[0])

    def commit(self, seconds: float | None = None) -> None:
        self.sequence, self.now = self.sequence + 1, self.now + (seconds or self.draw.choice((60, DAY)))
        step, launch = (self.at.saved_step if self.at else 0) + self.draw.choice((1, 1, 2)), self.run.launches[-1]
        attempt = Attempt(step, 0, launch.restores, is_snapshot=self.draw.random() < 0.5)
        manifest, nans = (Segment(next(self.ids), 1, 1, 0),), NaNs.among(["w"] * (self.draw.random() < 0.25))
        old, trial = rules.find_step(self.run, step), copy_of(self.run)
        try:
            serial = rules.open_save(trial, self.token, attempt, 60, self.intent, self.sequence)
            new = Checkpoint(serial, step, launch.epoch, 1, 1, manifest, self.now, nans=nans)
            rules.commit_save(trial, self.token, new, (), self.intent)
        except RefusedError as error:
            assert old and ("only sound step" in str(error) or old.identity not in self.must_make_way)
            self.start()
            return
        standing = identities(self.run) - self.passed | {new.identity}
        self.entry.run, self.made[new.identity] = trial, new
        self.successors = {*{x.committed_at // DAY: key for key, x in self.made.items() if key in standing}.values()}
        self.parents[new.identity], self.at = self.at.identity if self.at else 0, new
        self.unpromised |= self.passed
        if old:
            self.unpromised.add(old.identity)
            if self.intent.overwrite and old.identity not in self.must_make_way | identities(trial):
                self.kept.discard(old.identity)
                rules.set_kept(trial, step, False)

    def keep(self) -> None:
        chosen = self.draw.choice(self.run.checkpoints)
        rules.set_kept(self.run, chosen.step, True)
        self.kept.add(chosen.identity)

    def release(self) -> None:
        chosen = self.draw.choice(self.run.checkpoints)
        rules.set_kept(self.run, chosen.step, False)
        self.kept.discard(chosen.identity)

    def rewind(self, target: Checkpoint | None = None) -> None:
        negative = [each for each in self.run.checkpoints if each.step < 0 and self.draw.random() < 0.5]
        target, left = target or self.draw.choice(negative or self.run.checkpoints), self.run.checkpoints[-1]
        above = {x.identity for x in self.run.checkpoints if x.step > target.saved_step and x.identity in self.kept}
        self.passed |= {*self.ancestry(left.identity), *above}
        self.passed |= {each for each in self.made if each > target.identity}  # identities rise with time
        self.passed -= {*self.ancestry(target.identity)}
        self.must_make_way = (self.must_make_way | above) & self.passed
        rules.rewind(self.run, target.step, overwrite=True)
        self.start()

    def catch_up(self) -> None:
        had = {each.step: each.identity for each in self.archive.checkpoints}
        with contextlib.suppress(RefusedError):
            self.archive = self._send(self.run, self.archive, "archive", None)
            self.archived.add(self.run.checkpoints[-1].identity)
            for step in History.of(self.run).lacking_in(History.of(self.archive)).values():
                self.archive = self._send(self.run, self.archive, "earlier", step)
        self.archived -= {had[x.step] for x in self.archive.checkpoints if had.get(x.step, x.identity) != x.identity}

    def back_up(self) -> None:
        self.backup = copy_of(self.run)
        self.backup.kept_steps = []

    def copy_back(self) -> None:
        """A copy of a step that the run has got beyond."""
        latest = self.run.checkpoints[-1]
        gone = (each for each in self.backup.checkpoints if each.identity not in identities(self.run))
        for old in [x for x in gone if x.saved_step < latest.saved_step and not rules.find_step(self.run, x.step)][:1]:
            self.entry.run = self._send(self.backup, self.run, "copy", old.step)
            self.unpromised.add(old.identity)  # retention has let it go once, and a late copy counts as the oldest
            assert self.run.checkpoints[-1] == latest, "an old copy has become the latest"

    def move(self) -> None:
        """The job restarts on another mount, which shows the last commits of the first only later."""
        moved, made = forks.begin_line(copy_of(self.entry), str(next(self.ids))), set(self.made)
        for _ in range(self.draw.randrange(3)):
            self.commit()
        hidden, self.entry = self.entry, moved
        unseen = set(self.made) - made
        for _ in range(self.draw.randrange(3)):
            self.start()
            self.commit()
        steps = {self.made[each].step for each in set(self.made) - made - unseen}
        self.unpromised |= {each for each in unseen if self.made[each].step in steps}
        self.entry, self.successors = forks.merge(self.entry, hidden), set()
        self.start()

    def _send(self, source: Run, target: Run, purpose, step: int | None) -> Run:
        terms, target = Terms(), copy_of(target)
        if purpose != "copy":
            terms = Terms(purpose, next(self.ids), target.last_offer, overwrite=True)
            doubts.note_offer(source, terms.seen, terms.id)
        offer = Offer(original := rules.require_step(source, step), History.of(copy_of(source)), terms)
        serial = arrivals.open_copy(target, offer, ())
        arrived = msgspec.structs.replace(original, serial=serial, epoch=0, original=original.identity)
        arrivals.commit(target, offer, arrived, ())
        return target
