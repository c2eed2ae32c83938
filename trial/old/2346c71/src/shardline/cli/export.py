"""`shardline export`"""

import contextlib
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.admin.transfer import safetensors
from shardline.admin.transfer.exporting import exporting
from shardline.cli.options import Json, Match, Run, Step, Store, Timeout, matches, parse_size
from shardline.cli.output import progress_bar, say
from shardline.errors import InvalidInputError, NotFoundError
from shardline.runtime.files import make_durable_directory, sync_directory

_CLAIM_NAME = ".export-in-progress"


class Format(StrEnum):
    SAFETENSORS = "safetensors"
    DCP = "dcp"


def export(
    run: Run,
    folder: Annotated[Path, typer.Argument(file_okay=False, help="Must be new or empty.")],
    store: Store,
    step: Step = None,
    format: Annotated[Format, typer.Option(help="DCP needs PyTorch, and takes plain values too.")] = Format.SAFETENSORS,
    match: Match = None,
    strip_prefix: Annotated[str, typer.Option(help="Safetensors: is taken off the names, such as 'model.'.")] = "",
    file_size: Annotated[str, typer.Option(help="Safetensors: the most in a file of several tensors.")] = "5GB",
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Write a checkpoint as sharded safetensors with an index, or as a DCP folder."""
    file_bytes_max = parse_size(file_size)
    _require_empty(folder)
    if strip_prefix and format is Format.DCP:
        raise InvalidInputError("--strip-prefix is for safetensors only.")
    Admin(store, timeout=timeout).find(run, step)  # so that a mistyped name begins no run
    with progress_bar("Exporting") as bar, exporting(store, run, step, timeout, bar.show) as exporter:
        chosen = [each for each in exporter.tensors if matches(each.name, match)]
        names = {tensor: tensor.name.removeprefix(strip_prefix) for tensor in chosen}
        if not chosen:
            raise NotFoundError(f"Nothing in step {exporter.step} matches. `shardline show` lists the names.")
        if len(set(names.values())) < len(names):
            raise InvalidInputError(f"Without {strip_prefix!r}, two tensors have the same name. Narrow --match.")
        with _claiming(folder):
            if format is Format.DCP:
                from shardline.torch.dcp.folders import write_folder

                left_out = write_folder(exporter, chosen, folder)
            else:
                left_out = safetensors.write_files(exporter, names, folder, file_bytes_max)
    sync_directory(folder)  # whoever exports a step may remove it next
    count = len(chosen) - len(left_out)
    remark = f" {len(left_out)} values such as {left_out[0]!r} do not fit this format." if left_out else ""
    result = {"run": run, "step": exporter.step, "tensors": count, "left_out": left_out}
    say(json, result, f"Wrote {count} entries of step {exporter.step} to {folder}.{remark}")


def _require_empty(folder: Path, but_for: Path | None = None) -> None:
    if folder.exists() and any(each != but_for for each in folder.iterdir()):
        raise InvalidInputError(f"{folder} is not empty.")


@contextlib.contextmanager
def _claiming(folder: Path) -> Iterator[None]:
    """Keep other exports out. One may have begun, or even ended, while this one waited for the store."""
    make_durable_directory(folder)
    try:
        (claim := folder / _CLAIM_NAME).touch(exist_ok=False)
    except FileExistsError:
        raise InvalidInputError(f"{folder} is not empty: another export is writing there.") from None
    try:
        _require_empty(folder, but_for=claim)
        yield
    finally:
        claim.unlink()
