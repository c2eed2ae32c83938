"""`shardline import`"""

from pathlib import Path
from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.admin.transfer import safetensors
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.admin.transfer.source import Source
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import naming_left_out, progress_bar, say
from shardline.errors import InvalidInputError


def import_(
    source: Annotated[Path, typer.Argument(help="A DCP folder, or safetensors: file, index or folder.")],
    run: Run,
    store: Store,
    step: Annotated[
        int | None, typer.Option(help="The step to commit it as. By default the source's own, or 0.", **STEP_BOUNDS)
    ] = None,
    prefix: Annotated[str, typer.Option(help="Goes before every name, such as 'model.'.")] = "",
    exclude: Annotated[
        list[str] | None, typer.Option(metavar="GLOB", help="Leave out matching names and side files. Repeatable.")
    ] = None,
    # This lets an import with NaNs count as sound. It is off because a NaN mostly means that a run has diverged. Name
    # the tensors that hold NaNs by right. Its gain was not measured. See journal/the-last-sound-step.md.
    may_be_nan: Annotated[
        list[str] | None, typer.Option(metavar="GLOB", help="Tensors whose NaNs mean nothing. Repeatable.")
    ] = None,
    ranks: Annotated[
        int | None, typer.Option(min=1, help="How many ranks wrote it, for the files of DCP's Hugging Face writer.")
    ] = None,
    # This lets a DCP folder be read. It is off because such a folder holds pickles. Turn it on if you know who wrote
    # the folder. Its gain was not measured. See journal/small-switches.md.
    trust_pickle: Annotated[bool, typer.Option("--trust-pickle", help="Needed for a DCP folder.")] = False,
    # This imports below a run's latest step. It is off because restarts would then resume from the import. Turn it on
    # if they should. Its gain was not measured. See journal/jobs-and-runs.md.
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Needed if the run has a higher step.")] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Commit a DCP folder or safetensors as a step of a run. This fences a job that is still saving to that run."""
    entries = _read(opened := Source(source, exclude or [], prefix), trust_pickle, ranks)
    importer = Importer(opened.completed(entries), may_be_nan or ())
    number = opened.step if step is None else step
    with progress_bar("Importing", importer.size) as bar:
        Admin(store, timeout=timeout).converse(
            lambda leader: importer.run(leader, run, number, bar.advance, overwrite), makes_store=True
        )
    count = len({each.box.name for each in entries})
    result = {"run": run, "step": number, "tensors": count, "bytes": importer.size, "left_out": opened.left_out}
    summary = f"Committed {count} tensors and values, {decimal(importer.size)}, as step {number} of {run}."
    summary += naming_left_out(opened.unrestored, "Left out of what a job restores, and kept only for an export")
    say(json, result | {"side_files": opened.unrestored}, summary + naming_left_out(opened.left_out))


def _read(source: Source, trust_pickle: bool, ranks: int | None = None) -> list[Incoming]:
    if not ((source.path / ".metadata").is_file() or any(source.path.glob("__*.metadata"))):
        return safetensors.read_source(source, ranks)
    if ranks:
        raise InvalidInputError(f"{source.path} gives the whole shapes of its tensors, so leave out --ranks.")
    if not trust_pickle:
        raise InvalidInputError(
            f"{source.path} holds pickles, which are not safe to read. If you trust it, add --trust-pickle."
        )
    from shardline.torch.dcp.folders import read_folder

    return read_folder(source)
