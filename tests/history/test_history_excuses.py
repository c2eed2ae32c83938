"""Each excuse of the history checker rests on a fault that can cause the error, and ends with that fault."""

import pytest

from history import record
from history.check import WAITS_FOR_ALL_RANKS, check, check_and_count_excuses
from history.excuses import LACKS_A_HOST, WAITS_FOR_A_LAUNCH
from history.test_history import RANKS, Story
from history.test_history_snapshots import Snapshots


def fault(kind: str, victim: str, target: str = "") -> record.Fault:
    return record.Fault(kind, target or victim, (victim,))


def passed(kind: str, victim: str, target: str = "") -> list[record.Entry]:
    return [fault(kind, victim, target), record.Lifted(kind, target or victim)]


def silent(*events: record.Entry, after: float = 1) -> Story:
    """These happen during a restore, which raises so long after the last of them. Nothing commits meanwhile."""
    return Story().ask().add(*events).fail("UnavailableError", after)


def waiting(*events: record.Entry, after: float) -> Story:
    """Likewise, but the restore says that it waits for another launch."""
    return Story().ask().add(*events).add(record.Raised(1, 0, 0, "UnavailableError", WAITS_FOR_A_LAUNCH), after=after)


def cut(seconds: float, after: float) -> Story:
    story = Story().ask().add(fault("partition", "a")).add(record.Lifted("partition", "a"), after=seconds)
    return story.fail("UnavailableError", after)


def short(*events: record.Entry, text: str = "MemoryError") -> Story:
    return Story().add(*events).ask().add(record.Raised(1, 0, 0, "InternalError", text))


def led(*events: record.Entry) -> Story:
    """Coordinator 0 leads, and then these happen."""
    return Story().add(record.Leading("coordinator-0"), *events)


def lost(*events: record.Entry, after: float = 1) -> Story:
    """Another fault stays in force, so no commit shows that the store has healed."""
    story = Story().add(fault("pause", "node-0"), *passed("old catalog", "catalog"), *events)
    return story.add(record.Passed("a", 0), after=after).ask().fail("CatalogLostError")


def starved(seconds: int) -> list[record.Entry]:
    return [record.Passed("a", 0) for _ in range(30)] + [record.Starved() for _ in range(seconds)]


def taken(status: str) -> Snapshots:
    """Step 3 is skipped only after step 4 has got this outcome, and a save of step 5 has begun."""
    story = Snapshots().add(*(record.Saving(1, rank, 3, False, is_snapshot=True) for rank in RANKS))
    return story.snapshot(1, 4, status).save(1, 5, ()).add(record.Decided(1, 0, 3, "skipped"))


def unheard(error: str, after: float, text: str = "", lost: str = "a") -> Story:
    """A reader loses a host, a server restarts, and the store heals. So long after that, a restore raises."""
    story = Story().launch(writes=False).add(*passed("kill", lost), *passed("kill", "coordinator-0")).save(0, 3)
    return story.add(record.Restoring(1, 1, 0), after=after).add(record.Raised(1, 1, 0, error, text))


def away(kind: str, *victims: str) -> list[record.Fault]:
    return [fault(kind, each) for each in victims]


def retried(ranks: tuple[int, ...], has_raised: bool = True) -> Story:
    """These ranks begin a second restore, and rank 0 waits in vain for all."""
    story = Story().ask(9 if has_raised else 2).get(None if has_raised else 2)
    story.launches[1].restores.append(None)
    story.add(*(record.Restoring(1, rank, 1) for rank in ranks))
    return story.add(record.Raised(1, 0, 1, "UnavailableError", WAITS_FOR_ALL_RANKS), after=15)


STORIES = {
    "a retry that a rank has not come to": ("", retried((0,))),
    "a retry on all ranks": ("errors", retried((0, 1))),
    "a wait for all ranks after no error": ("errors", retried((0,), has_raised=False)),
    "a leader that was just restarted": ("", silent(*passed("kill", "coordinator-0"), after=15)),
    "a leader that was restarted long ago": ("errors", silent(*passed("kill", "coordinator-0"), after=21)),
    "a transfer that a cut has silenced": ("", waiting(*passed("partition", "a"), after=30)),
    "a cut long ago": ("errors", waiting(*passed("partition", "a"), after=36)),
    "a wait for a host that is lost": ("", unheard("UnavailableError", 100, LACKS_A_HOST)),
    "a wait for a host that is well": ("errors", unheard("UnavailableError", 100, LACKS_A_HOST, lost="node-0")),
    "a long cut": ("", cut(15, after=30)),
    "a long cut that has been over for longer": ("errors", cut(15, after=37)),
    "a short cut": ("errors", cut(1, after=15)),
    "a fault in only the last seconds of a wait": (
        "errors",
        Story().add(fault("pause", "node-0")).ask().add(fault("pause", "a"), after=12).fail("UnavailableError", 3),
    ),
    "a wait for another launch that a short pause began anew": ("", waiting(*passed("pause", "a"), after=19)),
    "a server with no memory": ("", short(fault("no memory", "coordinator-0"))),
    "one that has memory again": ("errors", short(*passed("no memory", "coordinator-0"))),
    "one that names another cause": ("errors", short(fault("no memory", "coordinator-0"), text="KeyError")),
    "a node with no memory": ("errors", short(fault("no memory", "node-0"))),
    "signals": ("errors", silent(fault("signals", "a", "worker-of-a"))),
    "a paused leader": ("", led(fault("pause", "coordinator-0")).ask().fail("UnavailableError")),
    "a paused standby": ("errors", led(fault("pause", "coordinator-1")).ask().fail("UnavailableError")),
    "a standby that has taken over": (
        "",
        led(fault("pause", "coordinator-1"), record.Leading("coordinator-1")).ask().fail("UnavailableError"),
    ),
    "a rewind that is refused for lack of a majority, and does not wait": (
        "rewind",
        led(record.Fault("outage", "most nodes"), record.Rewinding("run", 1), record.Rewound(6, "too few voters")),
    ),
    "one domain that is away": ("errors", silent(fault("pause", "domain-0"), fault("full disk", "domain-0"))),
    "two domains that are away": ("", silent(*away("pause", "domain-0", "domain-1"))),
    "rot alone": ("errors", silent(*away("flipped bits", "node-0"))),
    "old rot and another node that is away": (
        "",
        silent(*passed("flipped bits", "node-0"), *starved(0), fault("kill", "node-1"), after=15),
    ),
    "a rank that was killed long ago": ("", silent(*passed("kill", "a", "worker-of-a"), after=60)),
    "a rank of another host that was killed": ("errors", silent(*passed("kill", "c", "worker-of-c"), after=60)),
    "an agent that was killed long ago": ("errors", silent(*passed("kill", "a", "agent-of-a"), after=60)),
    "an overloaded machine": ("", silent(*passed("kill", "node-0"), *starved(3))),
    "a moment of load": ("errors", silent(*passed("kill", "node-0"), *starved(2))),
    "load long ago": ("errors", silent(*passed("kill", "node-0"), *starved(9), after=21)),
    "load alone": ("errors", silent(*starved(9))),
    "a new leader that waits for a lost rank": ("errors", unheard("UnavailableError", 40)),
    "one that gives it up after a minute": ("pin", unheard("PinExpiredError", 60)),
    "a catalog that nobody has recovered": ("", lost(after=60)),
    "a catalog that was just recovered": ("", lost(record.Recovered())),
    "a catalog that was recovered long ago": ("errors", lost(record.Recovered(), after=11)),
    "no rescue after a lost catalog": ("rescue", Snapshots().die().suffer("old catalog", "catalog").restart(1)),
    "a save that takes the arena of a replaced snapshot": ("skip", taken("held")),
    "a save that takes the arena of one that is needed": ("skip", taken("failed")),
}


@pytest.mark.parametrize("name", STORIES)
def test_a_history_with_an_excuse_is_judged_rightly(name: str) -> None:
    broken, story = STORIES[name]
    assert {violation.promise for violation in check(story.history)} == ({broken} if broken else set())


def test_the_share_of_a_run_that_is_excused_counts_the_time_after_a_fault() -> None:
    story = Story().add(*passed("kill", "coordinator-0")).add(record.Passed("a", 0), after=100)
    seconds = check_and_count_excuses(story.history)[1].seconds()
    assert (seconds["outage"], seconds["outage in a wait for another launch"]) == (9, 20)
