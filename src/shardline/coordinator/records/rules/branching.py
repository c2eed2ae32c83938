"""What the records of a branch and of its parent say of each other. coordinator/branches.py has the order."""

from shardline.coordinator.records.rules.launches import unfenced
from shardline.coordinator.records.rules.steps import require_step
from shardline.errors import InvalidInputError, RefusedError
from shardline.format.records import Branch, Checkpoint, Launch, Parent, Run, branch_reader_of

_BRANCHES_MAX = 1000
"""They are listed in the parent's record, and etcd takes at most 1.5 MiB in one write."""


def has_parent(run: Run, token: str, parent: Parent) -> bool:
    """Whether the launch has that parent already. Raise if it has another."""
    if (known := unfenced(run, token).parent) not in (None, parent):
        raise InvalidInputError(f"This rank starts from {parent}, and another from {known}. All must name the same.")
    return known is not None


def begin_branch(run: Run, token: str, new_id: int) -> int:
    """Return the id under which parents list the run."""
    unfenced(run, token)
    run.branch_id = run.branch_id or new_id
    return run.branch_id


def add_branch(parent: Run, step: int, name: str, branch_id: int) -> None:
    if any((each.run, each.id, each.checkpoint.step) == (name, branch_id, step) for each in parent.branches):
        return
    if len(parent.branches) >= _BRANCHES_MAX:
        raise RefusedError(
            f"Run {parent.name!r} has {_BRANCHES_MAX} branches with no commit. Remove some with `shardline rm --all`."
        )
    parent.branches.append(Branch(name, branch_id, require_step(parent, step)))


def set_parent(run: Run, token: str, parent: Parent) -> None:
    unfenced(run, token).parent = parent


def is_needed(branch: Branch, run: Run) -> bool:
    """`run` is the branch's own record, as it was at any time since the parent listed it."""
    return run.branch_id == branch.id and all(each.nans for each in run.checkpoints)


def drop_branches(parent: Run, ended: list[Branch]) -> None:
    parent.branches = [each for each in parent.branches if each not in ended]


def find_branched(parent: Run, reader: Launch, step: int | None) -> Checkpoint | None:
    """A branch reads the checkpoint that it began with, even if its parent has since saved that step again."""
    own = (each for each in reversed(parent.branches) if reader.token.startswith(branch_reader_of(each.run)))
    return next((each.checkpoint for each in own if each.checkpoint.step == step), None)
