"""The rules for `describe`. Pure.

A restore that follows it is judged as one call that began with `describe`, so the step must also be the latest.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator

from history import record
from history.model import Model, Violation

OVERTAKEN = "describe: restores of a step that was no longer the latest"


def violations(model: Model) -> Iterator[Violation]:
    for (number, restore), descriptions in _descriptions(model).items():
        launch, first = model.launches[number], descriptions[0]
        answers = {(each.step, each.world_size) for each in descriptions}
        if len(answers) > 1:
            yield Violation("describe", f"the ranks of launch {number} got different steps or world sizes: {answers}")
        saves = (each for each in model.saves_of[launch.run] if each.possible < first.at)
        if first.step is not None and not answers & {(each.step, len(each.launch.hosts)) for each in saves}:
            yield Violation("describe", f"launch {number} was told of {answers}, which cannot have been committed")
        for answer in model.restores[number, restore].answers if restore is not None else ():
            got = model.saves.get(answer.stamps[0]) if answer.stamps else None
            if (answer.step, len(got.launch.hosts) if got else 0) not in answers:
                yield Violation("describe", f"launch {number} was told of {answers}, and then restored {got}")


def figures(model: Model) -> Counter[str]:
    counts = Counter[str]()
    for (number, restore), descriptions in _descriptions(model).items():
        answers = model.restores[number, restore].answers if restore is not None else []
        if restore is not None and answers and answers[-1].stamps and (got := model.saves.get(answers[-1].stamps[0])):
            counts["describe: restores that followed"] += 1
            since = (each for each in model.saves_of[got.launch.run] if descriptions[0].at < each.possible)
            is_latest = model.launches[number].restores[restore] is None
            counts[OVERTAKEN] += is_latest and any(each.known < answers[-1].at for each in since)
    for each in model.restores.values():
        if each.answers and each.answers[0].stamps:
            counts.update(f"restores with {option}" for option in each.answers[0].options)
    return counts


def floors(counts: Counter[str]) -> dict[str, int]:
    names = [
        "describe: restores that followed",
        *(f"restores with {option}" for option in ("cast", "rename", "resize")),
    ]
    return dict.fromkeys(names, counts["faults"] // 15) | {OVERTAKEN: counts["faults"] // 150}


def _descriptions(model: Model) -> dict[tuple[int, int | None], list[record.Described]]:
    found = defaultdict(list)
    for event in model.history:
        if isinstance(event, record.Described):
            found[event.launch, event.number].append(event)
    return found
