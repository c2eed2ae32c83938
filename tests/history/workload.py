"""Which launches there are. The runs share their steps and tensor names, and launches reuse each other's steps."""

import random
from collections.abc import Sequence
from typing import NamedTuple

from history.check_describe import OVERTAKEN
from history.record import DRILL, SLIPS, SNAP, WARM, Launch, Program


class Run(NamedTuple):
    rows: int
    keep_last: int
    saves: range
    """How many a launch makes."""
    rest_seconds: float
    """Between its writers."""
    may_differ: tuple[str, ...] = ()


ROLLED_BACK, RESTARTED, REWOUND = (f"{name}{SLIPS}" for name in ("rollback", "fresh", "rewind"))
_DRILLS: dict[str, list[Program]] = {
    f"unread{DRILL}": ["reads no outcome", "saves copies that differ", "saves copies that differ"],
    f"rollback{DRILL}": ["rolls back"],
    f"fresh{DRILL}": ["starts afresh", "resumes an old step", "counts from zero", "starts afresh"],
}

RUNS = {
    "brief": Run(rows=40, keep_last=1, saves=range(5, 40), rest_seconds=0),
    "busy": Run(rows=100, keep_last=3, saves=range(5, 40), rest_seconds=0),
    # Its checkpoints stay long enough to need repair, and are large enough for replicas to be cut up.
    "cold": Run(rows=600, keep_last=2, saves=range(1, 2), rest_seconds=45),
    # Only these overlap their saves and have them kept in memory, which would hide what is wrong with the nodes.
    # The first overwrites that memory under its readers. The second leaves it to agents that have no workers.
    f"swift{WARM}": Run(rows=300, keep_last=2, saves=range(2, 16), rest_seconds=2),
    f"calm{WARM}": Run(rows=200, keep_last=1, saves=range(1, 3), rest_seconds=6),
    # In these, programs and operators make mistakes. They are small, and `draw_slip` says what each launch does.
    ROLLED_BACK: Run(rows=8, keep_last=2, saves=range(6, 12), rest_seconds=0.3),
    RESTARTED: Run(rows=8, keep_last=2, saves=range(6, 12), rest_seconds=0.3),
    REWOUND: Run(rows=8, keep_last=4, saves=range(3, 4), rest_seconds=1),
    **dict.fromkeys(_DRILLS, Run(rows=8, keep_last=2, saves=range(2, 3), rest_seconds=0.3)),
    f"unread{DRILL}": Run(rows=8, keep_last=2, saves=range(3, 4), rest_seconds=0.3),
    f"steps{SNAP}": Run(rows=20, keep_last=2, saves=range(7, 12), rest_seconds=0),
}
RUNS[f"fresh{DRILL}"] = RUNS[f"fresh{DRILL}"]._replace(keep_last=4)  # so that it has a step from three commits ago
# Two tries at one step differ in their copies too. The store's comparison of copies would hide that it blends them.
RUNS[f"rollback{DRILL}"] = RUNS[f"rollback{DRILL}"]._replace(may_differ=("*",))

_DIVERGING = "brief", "busy"
"""Some of their saves have a NaN, and their readers end by asking for "sound"."""

_WRITERS: dict[str, list[Program]] = {
    ROLLED_BACK: ["resumes", "rolls back", "saves copies that differ", "reads no outcome"],
    RESTARTED: ["resumes", "starts afresh"],
    REWOUND: ["resumes", "rewinds", "rewinds", "rewinds", "rewinds itself"],
    **_DRILLS,
}
_VISITORS: dict[str, list[Program]] = {
    ROLLED_BACK: ["forgets read_only"],
    RESTARTED: ["", "starts afresh", "forgets read_only", "counts from zero", "starts afresh", "resumes an old step"],
    REWOUND: ["", "rewinds", "rewinds"],
}
"""They come while a writer is at work, and must cost it nothing."""
_ENDINGS: list[Program] = [
    *("loses a host", "crashes", "loses a host", "closes", "rolls back"),
    *("flushes", "loses a host", "is reclaimed", "crashes", "closes"),
]
_UNMIRRORED_TURNS, _OFTEN_COMMITTED_TURNS = (1, 9), (3, 8)
_RACK_TURN = 6
_AIMS: dict[tuple[str, bool], dict[str, list[int]]] = {
    (f"steps{SNAP}", True): {
        "snapshots: held": [0],
        "snapshots: whole, overlapped": [0],
        "snapshots: whole, not overlapped": [0],
        "snapshots: rescues": [0, 1],
        "snapshots: rescues by a partner": [0],
        "snapshots: rescues behind a snapshot that was not whole": [0, 1],
        "snapshots: rescues after describe and a missing step": [0, 1],
        "snapshots: rescues after a lost rack": [_RACK_TURN],
        "snapshots: rescues after SIGTERM": [7],
        "snapshots: staged with no mirror": [1],
        "snapshots: saves committed behind snapshots in flight": [1],
        "snapshots: commits by the clock": [3],
        "snapshots: commits by close": [3, 9],
        "snapshots: rollbacks past one": [4],
        "snapshots: flushes": [5],
        "snapshots: restores from memory": [1, 8],
    },
    (f"swift{WARM}", True): {"warm: copies that overran": [0], f"swift{WARM}: copies that overran": [0]},
    ("brief", False): {"describe: restores that followed": [0], OVERTAKEN: [0]},
    (ROLLED_BACK, True): {"slips: commits after an evaluator had joined": [0]},
    (RESTARTED, True): {"slips: commits after another job was refused": [0, 0, 1]},
    (RESTARTED, False): {"slips: commits after another job was refused": [1, 3]},
    (REWOUND, True): {
        "slips: rewinds by a launch": [0, 1],
        "slips: rewinds by an operator": [0],
        "slips: restores that only a rewind explains": [0, 1],
        "slips: second rewinds refused": [0, 2],
    },
    (REWOUND, False): {"slips: second rewinds refused": [1]},
    (f"unread{DRILL}", True): {
        "slips: closes that raised": [0],
        "slips: saves that failed for copies that differ": [1],
        "slips: saves that raised for an unread failure": [1],
    },
    (f"fresh{DRILL}", True): {
        "slips: fresh starts that overwrote": [0],
        "slips: saves refused to a job that resumes an old step": [0, 1],
        "slips: saves refused to a job that counts from zero": [0, 2],
        "slips: fresh starts refused": [0, 3],
    },
}
"""For a run's writers or its readers: the floors that they can meet, and the turns among their programs that do."""
_MET_AT_THE_END = tuple(f"snapshots: {each}" for each in ("rescues", "flushes", "commits by close", "rollbacks"))
_RESUMED_STEP_MAX = 200
"""A launch that goes on from a step must stay below `STEPS`."""
_RESCUE_SECONDS = 30
"""A restore may wait for a rescue, on top of what it waits for in the other runs."""


def take_aim(run: str, writes: bool, unmet: Sequence[str], turn: int, launches: int) -> tuple[str, int]:
    """Return the floor that the next launch is to meet, and its turn among the programs. With none, `turn` stays."""
    aims = [(name, each) for name in unmet for each in _AIMS.get((run, writes), {}).get(name, ())]
    return aims[launches % len(aims)] if aims else ("", turn)


def draw_launch(
    draw: random.Random, number: int, run: str, writes: bool, hosts: Sequence[str], recent_steps: Sequence[int]
) -> Launch:
    ranks = sorted(draw.choices(hosts, k=draw.choice([1, 2, 3, 4, 4, 6])))
    restores = [draw.choice([None, draw.choice(recent_steps or [1])]) for _ in range(3)]
    first, count = draw.randrange(1, 20), draw.choice(RUNS[run].saves) if writes else 0
    saves = list(range(first, first + count))
    launch = Launch(
        number, run, ranks, RUNS[run].keep_last, [None] if writes else restores, saves, draw.getrandbits(32)
    )
    if run in _DIVERGING and writes:
        own = random.Random(f"{launch.seed} NaNs")
        launch.nan_steps = saves[own.randrange(6) :][: own.choice([0, 2, 40, 40])]
    elif run in _DIVERGING:
        launch.restores, launch.sound = [*restores, None], [len(restores)]
    return launch


def draw_snapshots(draw: random.Random, number: int, run: str, hosts: Sequence[str], turn: int, aim: str) -> Launch:
    """The endings take turns, so that a short run has each. What comes before the end is drawn."""
    launch = draw_launch(draw, number, run, True, hosts, [])
    turn %= len(_ENDINGS)
    launch.program, launch.timeout, launch.mirror = _ENDINGS[turn], _RESCUE_SECONDS, turn not in _UNMIRRORED_TURNS
    launch.restores = [None] * (2 if launch.program == "rolls back" or draw.random() < 0.25 else 1)
    if aim.startswith(_MET_AT_THE_END):  # a short launch is more likely to get there between faults
        launch.saves = launch.saves[:3]
        launch.restores = launch.restores[: 2 if launch.program == "rolls back" else 1]
    if launch.program == "loses a host":
        launch.hosts = sorted([*draw.sample(hosts, min(len(hosts), 2)), *launch.hosts[2:4]])
    if turn == _RACK_TURN and len(hosts) > 2:
        alone = draw.choice(hosts)
        launch.hosts = sorted([*hosts, *launch.hosts[:1]])
        launch.racks = {host: "small" if host == alone else "large" for host in hosts}
    if turn in _OFTEN_COMMITTED_TURNS:
        launch.commit_every = draw.choice([0.01, 0.3])
    return launch


def draw_slip(
    draw: random.Random,
    number: int,
    run: str,
    writes: bool,
    hosts: Sequence[str],
    commits: Sequence[int],
    earlier: Sequence[Launch],
    rewound: tuple[int, int] | None,
    turn: int,
) -> Launch:
    """The programs take turns, so that a short run has each.

    `commits` has the run's confirmed steps in order, and `earlier` has its writers or its visitors so far.
    `rewound` has the step of the last rewind, and the length of `commits` at that time.
    """
    programs = (_WRITERS if writes else _VISITORS)[run]
    cycle, place = divmod(turn, len(programs))
    program, first = programs[place], draw.randrange(2, 8)
    sizes = [2] if run in _DRILLS else [2, 2, 3] if run == ROLLED_BACK else [1, 2, 3]
    ranks = sorted(draw.choices(hosts, k=draw.choice(sizes)))
    saves = list(range(first, first + draw.choice(RUNS[run].saves)))
    launch = Launch(number, run, ranks, RUNS[run].keep_last, [None], saves, draw.getrandbits(32))
    # A launch's steps are drawn before it restores, so where the first save is not the point, it passes `overwrite`.
    launch.program, launch.overwrite = program, writes
    following = min([*commits[-1:], _RESUMED_STEP_MAX] if commits else [0]) + 1
    recent = list(dict.fromkeys(reversed(commits)))[: launch.keep_last] or [1]
    if program == "rewinds" and not writes:
        # A visitor repeats the last rewind, which must be refused if there are commits since. If not, it only reads.
        if rewound and len(commits) > rewound[1]:
            launch.restores, launch.rewind, launch.saves = [rewound[0]], 0, []
            return launch
        launch.program = ""
    match launch.program:
        case "" | "forgets read_only":
            named = sorted(set(commits)) if run == RESTARTED and commits else recent
            launch.restores, launch.saves = [None, draw.choice(named), draw.choice([None, *named])], []
            if run == REWOUND and draw.random() < 0.2:
                launch.rewind = 1
        case "resumes" if run == RESTARTED:
            launch.saves, launch.overwrite = [step - first + following for step in saves], False
        case "resumes":
            launch.names_retention = not commits
        case "counts from zero":
            launch.saves, launch.overwrite = [0, 1], False
        case "resumes an old step":
            launch.restores, launch.saves, launch.overwrite = [recent[-1]], [following], False
        case "rolls back":
            launch.restores, launch.saves = [None] * 4, saves[:2]
        case "saves copies that differ" | "reads no outcome" if run in _DRILLS:
            launch.restores, launch.overwrite = [], True
            launch.saves = saves[:2] if launch.program == "reads no outcome" else saves
        case "saves copies that differ":
            launch.saves = saves[:5]
        case "reads no outcome":
            launch.saves = saves[: draw.choice([1, 2, 2, 2])]
        case "starts afresh":
            # A writer begins the run again. The others lack `overwrite`, and begin at step 1 or above the latest.
            launch.overwrite = writes and place <= 1
            first = following if (cycle + place) % 2 and not launch.overwrite else 1
            launch.restores, launch.saves = [], list(range(first, first + launch.keep_last))
            # The drill has no rewinds, and its next launch asks for the oldest step that the run must have kept.
            launch.names_retention = run not in _DRILLS or not commits
        case "rewinds":
            # The first of three only rewinds, and then crashes. The others are one script, started twice.
            is_repeat = place == 3 and earlier[-1].rewind == 0
            step = earlier[-1].restores[0] if is_repeat else draw.choice(recent[1:3] or recent)
            launch.restores, launch.rewind = [step], 0
            launch.saves = [] if place == 1 else [8 + draw.randrange(30)]
            launch.overwrite = place != 3
        case "rewinds itself":
            launch.restores, launch.rewind, launch.overwrite = [None, first], 1, True
    return launch
