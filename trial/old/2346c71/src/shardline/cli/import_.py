"""`shardline import`"""

from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.admin.transfer import safetensors
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import progress_bar, say
from shardline.errors import InvalidInputError
from shardline.worker.patterns import Patterns


def import_(
    source: Annotated[Path, typer.Argument(help="A DCP folder, or safetensors: file, index or folder.")],
    run: Run,
    store: Store,
    step: Annotated[int, typer.Option(help="The step to commit it as.", **STEP_BOUNDS)] = 0,
    prefix: Annotated[str, typer.Option(help="Goes before every name, such as 'model.'.")] = "",
    exclude: Annotated[
        list[str] | None, typer.Option(metavar="GLOB", help="Leave out the source's names that match. Repeatable.")
    ] = None,
    # This lets a DCP folder be read. It is off because such a folder holds pickles. Turn it on if you know who wrote
    # the folder. Its gain was not measured, and it has no journal entry.
    trust_pickle: Annotated[bool, typer.Option("--trust-pickle", help="Needed for a DCP folder.")] = False,
    # This imports below a run's latest step. It is off because restarts would then resume from the import. Turn it on
    # if they should. Its gain was not measured. See journal/jobs-and-runs.md.
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Needed if the run has a higher step.")] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Commit a DCP folder or safetensors as a step of a run. This fences a job that is still saving to that run."""
    if not (found := _read(source, trust_pickle, exclude or [])):
        raise InvalidInputError(f"{source} has no tensor and no value.")
    boxes = [each._replace(box=each.box._replace(name=prefix + each.box.name)) for each in found]
    importer = Importer(boxes)
    with progress_bar("Importing", importer.size) as bar:
        Admin(store, timeout=timeout).converse(lambda leader: importer.run(leader, run, step, bar.advance, overwrite))
    count = len({each.box.name for each in boxes})
    result = {"run": run, "step": step, "tensors": count, "bytes": importer.size}
    say(json, result, f"Committed {count} tensors and values, {decimal(importer.size)}, as step {step} of {run}.")


def _read(source: Path, trust_pickle: bool, exclude: list[str]) -> list[Incoming]:
    if not source.exists():
        raise InvalidInputError(f"{source} does not exist.")
    if not (source / ".metadata").is_file():
        return safetensors.read_source(source, partial(_without, exclude))
    if not trust_pickle:
        raise InvalidInputError(
            f"{source} holds pickles, which are not safe to read. If you trust it, add --trust-pickle."
        )
    from shardline.torch.dcp.folders import read_folder

    return read_folder(source, partial(_without, exclude))


def _without(exclude: list[str], names: Iterable[str]) -> set[str]:
    """Return the names that no pattern matches. A pattern that matches none is probably mistyped, so it raises."""
    kept = set(names := list(names))
    for pattern in exclude:
        matching = Patterns("--exclude", [pattern])
        if not (matches := {name for name in names if name in matching}):
            raise InvalidInputError(f"--exclude {pattern!r} matches none of the names in the source.")
        kept -= matches
    if exclude and not kept:
        raise InvalidInputError("--exclude leaves nothing to import.")
    return kept
