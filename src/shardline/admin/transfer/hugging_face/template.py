"""What a model has beside its weights. A job saves none of it, so it comes from a folder or from an import."""

import json
import re
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from shardline.admin.transfer import safetensors
from shardline.admin.transfer.exporting import Exporter
from shardline.admin.transfer.importing import read_range
from shardline.admin.transfer.side_files import SIDE_FILES, write_side_file, write_side_files
from shardline.admin.transfer.source import Source
from shardline.errors import InvalidInputError

CONFIG = "config.json"
_WEIGHTS = re.compile(
    r".*\.(safetensors|pt|pth|ckpt|h5|msgpack|ot|onnx|onnx_data|gguf|tflite|mlmodel)(\.index\.json)?"
    r"|(.*/)?[^/]*(model|weight|optimizer)[^/]*\.bin(\.index\.json)?"
)

Shapes = Mapping[str, tuple[int, ...] | None]


class Template:
    def __init__(self, origin: str, files: Mapping[str, Callable[[], Iterable[bytes]]], shapes: Shapes) -> None:
        self.origin = origin
        self.shapes = shapes
        """The model's weights, with their shapes if those are known. It is empty if even their names are not."""
        # The old weights in other formats would pass for the new ones. A subfolder that has any stays behind whole.
        outdated = {name.split("/")[0] for name in files if _WEIGHTS.fullmatch(name)}
        self._files = {name: read for name, read in files.items() if name.split("/")[0] not in outdated}
        self.left_out = sorted(outdated)
        if CONFIG not in files:
            raise InvalidInputError(f"{origin} has no {CONFIG} of its own. Name the model's folder with --like.")
        try:
            self.config: dict[str, Any] = json.loads(b"".join(files[CONFIG]()))
        except ValueError as error:
            raise InvalidInputError(f"The {CONFIG} of {origin} is damaged: {error}.") from None
        if not isinstance(self.config, dict):
            raise InvalidInputError(f"The {CONFIG} of {origin} is damaged: it is not a JSON object.")

    def write(self, folder: Path, dtype: str | None) -> None:
        """The config must name the weights' dtype, since `from_pretrained` converts them to the one that it names."""
        files = dict(self._files)
        config = _with_dtype(self.config, dtype) if dtype else dict(self.config)
        config.pop("transformers_weights", None)  # It names the file of the old weights.
        if config != self.config:
            files[CONFIG] = lambda: [json.dumps(config, indent=2).encode() + b"\n"]
        for name, read in files.items():
            write_side_file(folder / name, read())


def template_in(folder: Path) -> Template:
    if not folder.is_dir():
        raise InvalidInputError(f"{folder} is not a folder. --like takes one on this machine, with a model's {CONFIG}.")
    shapes = safetensors.listed_shapes(source := Source(folder))
    files = {each.box.name.removeprefix(SIDE_FILES): each.read for each in source.side_files()}
    template = Template(str(folder), files, shapes)
    template.left_out += source.left_out
    return template


def template_kept_by(exporter: Exporter, scratch: Path) -> Template | None:
    """The side files wait in `scratch`, so that the imported step need not stay pinned."""
    if all(each.name != SIDE_FILES + CONFIG for each in exporter.hidden):
        return None
    write_side_files(exporter, scratch)
    paths = filter(Path.is_file, scratch.rglob("*"))
    files = {str(path.relative_to(scratch)): partial(read_range, path, 0, path.stat().st_size) for path in paths}
    return Template(f"the run's step {exporter.step}", files, safetensors.imported_shapes(exporter))


def parts_of(config: dict[str, Any]) -> dict[str, dict[str, Any]]:
    """A model of several parts has a config within its own for each."""
    return {key: part for key, part in config.items() if isinstance(part, dict) and "model_type" in part}


def _with_dtype(config: dict[str, Any], dtype: str) -> dict[str, Any]:
    changed = {key: dtype for key in ("dtype", "torch_dtype") if config.get(key)}
    return config | changed | {key: _with_dtype(part, dtype) for key, part in parts_of(config).items()}
