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
from shardline.admin.transfer.side_files import CLAIM_NAME, write_label, write_side_files
from shardline.cli.options import Json, Match, Run, Step, Store, Timeout, matches, parse_size
from shardline.cli.output import naming_left_out, progress_bar, say
from shardline.errors import InvalidInputError, NotFoundError
from shardline.runtime.files import make_durable_directory, sync_directory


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
                from shardline.torch.dcp.folder_writing import write_folder

                left_out = write_folder(exporter, chosen, folder) + safetensors.kept_metadata(exporter)
            else:
                left_out = safetensors.write_files(exporter, names, folder, file_bytes_max)
            count = len({each.name for each in chosen}.difference(left_out))
            left_out += write_side_files(exporter, folder)
            write_label(exporter, folder, is_whole=count == len(exporter.tensors) and not strip_prefix)
    sync_directory(folder)  # whoever exports a step may remove it next
    result = {"run": run, "step": exporter.step, "tensors": count, "left_out": left_out}
    say(json, result, f"Wrote {count} entries of step {exporter.step} to {folder}.{naming_left_out(left_out)}")


def _require_empty(folder: Path, but_for: Path | None = None) -> None:
    if folder.exists() and any(each != but_for for each in folder.iterdir()):
        raise InvalidInputError(f"{folder} is not empty.")


@contextlib.contextmanager
def _claiming(folder: Path) -> Iterator[None]:
    """Keep other exports out. One may have begun, or even ended, while this one waited for the store."""
    make_durable_directory(folder)
    try:
        (claim := folder / CLAIM_NAME).touch(exist_ok=False)
    except FileExistsError:
        raise InvalidInputError(f"{folder} is not empty: another export is writing there.") from None
    is_half_written = False
    try:
        _require_empty(folder, but_for=claim)
        try:
            yield
        except BaseException:
            is_half_written = any(each != claim for each in folder.iterdir())
            raise
    finally:
        if not is_half_written:  # Otherwise the claim stays, and tells an import that files are missing.
            claim.unlink()
