"""The table of the step that each of Lightning's paths names. Each step has the table as it was at its save. Pure."""

from dataclasses import dataclass, field

LATEST = "shardline"
"""The path that stands for the save from which `fit` resumes."""


@dataclass
class Paths:
    steps: dict[str, int] = field(default_factory=dict)
    """The step that was last saved under each path, even if that save has failed."""
    replaced: dict[int, int] = field(default_factory=dict)
    """Each step that has lost its path, with the step that must commit before the store may delete it."""
    leaving: list[str] = field(default_factory=list)
    """The paths that Lightning removes just after the last save, and so too late for that save's table."""
    outdated: dict[str, float] = field(default_factory=dict)
    """When each of Lightning's own files was modified, if a step has since been saved under its path."""
    last_save: int = 0
    stuck: dict[str, int] = field(default_factory=dict)
    """The step that each pointer names which the last save under its path could not replace."""
    put_back: dict[str, int] = field(default_factory=dict)
    """The earlier step that each pointer names which somebody has put back. It stays for as long as that does."""

    def save(self, path: str, step: int) -> None:
        self.last_save = step
        self.remove(path)
        self.steps[path] = step

    def remove(self, path: str) -> None:
        """Lightning removes a path once it has saved what takes its place."""
        self.outdated.pop(path, None)
        self.stuck.pop(path, None)
        self.note_put_back(path, None)
        if (old := self.steps.pop(path, None)) is not None:
            waiting = [each for each, new in self.replaced.items() if new == old]
            self.replaced |= dict.fromkeys([*waiting, old], self.last_save)

    def note_put_back(self, path: str, step: int | None) -> None:
        if (old := self.put_back.pop(path, None)) is not None:
            self.replaced[old] = self.last_save
        if step is not None:
            self.put_back[path] = step
            self.replaced.pop(step, None)

    def unneeded(self, committed: set[int]) -> list[int]:
        return [old for old, new in self.replaced.items() if new in committed]
