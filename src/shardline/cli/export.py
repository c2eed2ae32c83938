"""`shardline export`"""

import contextlib
import tempfile
from collections.abc import Iterator, Sequence
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.admin.transfer import hugging_face, safetensors
from shardline.admin.transfer.exporting import Exporter, exporting
from shardline.admin.transfer.side_files import CLAIM_NAME, write_label, write_side_files
from shardline.cli.options import Json, Match, Run, Step, Store, Timeout, matches, parse_size
from shardline.cli.output import naming_left_out, progress_bar, say
from shardline.errors import InvalidInputError, NotFoundError
from shardline.plan.boxes import Tensor
from shardline.protocol.query_api import ListSteps, Steps
from shardline.runtime.files import make_durable_directory, sync_directory


class Format(StrEnum):
    SAFETENSORS = "safetensors"
    HF = "hf"
    DCP = "dcp"


class Dtype(StrEnum):
    BFLOAT16 = "bfloat16"
    FLOAT16 = "float16"
    FLOAT32 = "float32"


def export(
    run: Run,
    folder: Annotated[Path, typer.Argument(file_okay=False, help="Must be new or empty.")],
    store: Store,
    step: Step = None,
    format: Annotated[
        Format, typer.Option(help="`from_pretrained` opens hf. DCP needs PyTorch, and takes plain values too.")
    ] = Format.SAFETENSORS,
    like: Annotated[
        Path | None, typer.Option(help="For hf: the model's folder, with its config. By default the run's import.")
    ] = None,
    # This halves the files of a model that was trained in float32. It is off because it rounds the weights. Turn it on
    # for serving. See journal/small-switches.md.
    dtype: Annotated[Dtype | None, typer.Option(help="Not for DCP: convert floats of 16 bits or more.")] = None,
    match: Match = None,
    strip_prefix: Annotated[
        str | None, typer.Option(help="Not for DCP: is taken off the names, such as 'model.'.")
    ] = None,
    file_size: Annotated[str, typer.Option(help="Not for DCP: the most in a file of several tensors.")] = "5GB",
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Write a checkpoint as sharded safetensors with an index, as a Hugging Face model, or as a DCP folder."""
    file_bytes_max, folder = parse_size(file_size), folder.expanduser()
    _require_empty(folder)
    if (strip_prefix or dtype) and format is Format.DCP:
        raise InvalidInputError(f"{'--dtype' if dtype else '--strip-prefix'} is for safetensors only.")
    if like and format is not Format.HF:
        raise InvalidInputError("--like needs --format hf.")
    Admin(store, timeout=timeout).find(run, step)  # so that a mistyped name begins no run
    with contextlib.ExitStack() as stack:
        template = stack.enter_context(_template(like, store, run, step, timeout)) if format is Format.HF else None
        if template and dtype and template.config.get("quantization_config"):
            raise InvalidInputError("The model is quantized, and --dtype would also convert its scales. Leave it out.")
        bar = stack.enter_context(progress_bar("Exporting"))
        exporter = stack.enter_context(exporting(store, run, step, timeout, bar.show))
        if not (chosen := [each for each in exporter.tensors if matches(each.name, match)]):
            raise NotFoundError(f"Nothing in step {exporter.step} matches. `shardline show` lists the names.")
        names, head_rows = _named(exporter, chosen, template, strip_prefix)
        with _claiming(folder):
            left_out = [each.name for each in chosen if each not in names]
            if format is Format.DCP:
                from shardline.torch.dcp.folder_writing import write_folder

                left_out += write_folder(exporter, chosen, folder) + safetensors.kept_metadata(exporter)
            else:
                new_dtype = dtype.value if dtype else None
                left_out += safetensors.write_files(
                    exporter, names, folder, file_bytes_max, new_dtype, head_rows, as_imported=not template
                )
            count = len({each.name for each in chosen}.difference(left_out))
            if template:
                template.write(folder, dtype or safetensors.main_dtype(names))
                left_out = template.left_out + left_out
            else:
                left_out += write_side_files(exporter, folder)
            is_as_saved = not (strip_prefix or dtype or template)
            write_label(exporter, folder, is_whole=count == len(exporter.tensors) and is_as_saved)
    sync_directory(folder)  # whoever exports a step may remove it next
    result = {"run": run, "step": exporter.step, "tensors": count, "left_out": left_out}
    where = f"{folder}, with the side files of {template.origin}" if template else folder
    say(json, result, f"Wrote {count} entries of step {exporter.step} to {where}.{naming_left_out(left_out)}")


@contextlib.contextmanager
def _template(
    like: Path | None, store: str, run: str, step: int | None, timeout: float
) -> Iterator[hugging_face.Template]:
    """Only an import has side files. That is this step, or the nearest before it that has any."""
    if like:
        yield hugging_face.template_in(like.expanduser())
        return
    for each in _steps_back_from(step, Admin(store, timeout=timeout), run):
        with tempfile.TemporaryDirectory() as scratch:
            template = None
            with (
                contextlib.suppress(NotFoundError),  # A live job may have retired it.
                exporting(store, run, each, timeout) as exporter,
            ):
                template = hugging_face.template_kept_by(exporter, Path(scratch))
            if template:
                yield template
                return
    raise InvalidInputError(
        f"Neither this step nor an earlier one of run {run!r} has a config.json. Name the model's folder with --like."
    )


def _steps_back_from(step: int | None, admin: Admin, run: str) -> Iterator[int | None]:
    """Yield the step, and then those before it. One that a rewind has gone past has led only to others like it."""
    yield step
    own = admin.find(run, step)
    left = admin.converse(lambda leader: leader.call(ListSteps(run), Steps)).left
    saved_as = {each.step: each.step if each.saved_as is None else each.saved_as for each in admin.checkpoints(run)}
    for each in sorted(saved_as, key=saved_as.__getitem__, reverse=True):
        if saved_as[each] < own.saved_step and (each not in left or own.step in left):
            yield each


def _named(
    exporter: Exporter, tensors: Sequence[Tensor], template: hugging_face.Template | None, prefix: str | None
) -> tuple[dict[Tensor, str], dict[Tensor, int]]:
    """Return the tensors to write with their new names, and the size of a head for those whose rows change places."""
    if template:
        return hugging_face.find_weights(tensors, template, prefix, partial(safetensors.are_equal, exporter))
    if prefix and any(each.name.startswith(f"{prefix}.") for each in tensors):
        prefix += "."
    if prefix and not any(each.name.startswith(prefix) for each in tensors):
        raise InvalidInputError(f"No name begins with {prefix!r}. `shardline show` lists the names.")
    names = {tensor: tensor.name.removeprefix(prefix or "") for tensor in tensors}
    if len(set(names.values())) < len(names):
        raise InvalidInputError(f"Without {prefix!r}, two tensors have the same name. Narrow --match.")
    return names, {}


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
        except BaseException as error:
            if isinstance(error, InvalidInputError):  # Only the values show that a --dtype is too narrow.
                for each in folder.glob("*.safetensors"):
                    each.unlink()
            is_half_written = any(each != claim for each in folder.iterdir())
            raise
    finally:
        if not is_half_written:  # Otherwise the claim stays, and tells an import that files are missing.
            claim.unlink()
