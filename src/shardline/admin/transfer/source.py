"""What an import reads from. Every file in its folder is read as state, or named as a side file or as left out."""

import os
import re
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path

import msgspec

from shardline.admin.transfer.importing import (
    Incoming,
    incoming_bytes,
    incoming_packed,
    incoming_value,
    of_ranks,
    read_range,
)
from shardline.admin.transfer.side_files import CLAIM_NAME, LABEL_NAME, SIDE_FILES, Label, can_be_side_file
from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.plan.patterns import Patterns
from shardline.state.tree import Tree

SIDE_FILE_BYTES_MAX = 256 * MIB
"""Tokenizers are far smaller. A larger file is mostly the same weights in another format."""
_STEP_FOLDER = re.compile(r"(?:step|iter|checkpoint|global_step)[-_]?([0-9]{1,18})")
"""As torchtitan, Megatron, Transformers and DeepSpeed name a step's folder."""


class Source:
    """The reader of a format gets its files through `file`, and gives what it has found to `completed`."""

    def __init__(self, path: Path, exclude: Sequence[str] = (), prefix: str = "") -> None:
        if not path.exists():
            raise InvalidInputError(f"{path} does not exist.")
        self.path, self.folder, self.prefix = path, path if path.is_dir() else path.parent, prefix
        if (self.folder / CLAIM_NAME).exists():
            raise InvalidInputError(f"{self.folder} is incomplete: its export has failed, or is still running.")
        self.nesting: dict[str, tuple[str | int, ...]] = {}
        """The keys that lead to each entry in the source's state."""
        self.hidden: list[Incoming] = []
        """What the checkpoint keeps only for an export."""
        self.left_out: list[str] = []
        self.unrestored: list[str] = []
        """The side files whose contents no restore sees. A trainer's counters and its optimizer may be among them."""
        self._read_too: set[str] = set()
        self._exclude = exclude
        self._files = sorted(self._walk()) if path.is_dir() or path.suffix == ".json" else []
        self._used: dict[str, Path] = {}

    def file(self, name: str, is_side_file_too: bool = False) -> Path:
        """Neither a name that the source gives nor a link may lead to some other model of the user's."""
        if name not in self._used:
            if not self._is_within(name):
                advice = "If that is meant, put the file itself there."
                raise InvalidInputError(f"{name!r} leads out of {self.folder}. {advice}")
            if is_side_file_too:
                self._read_too.add(name)
                return self.folder / name
            self._used[name] = self.folder / name
        return self._used[name]

    def choose(self, names: Iterable[str]) -> set[str]:
        """Return those of all the source's names to read. A pattern that matches nothing is probably mistyped."""
        kept = set(names := list(names))
        for pattern in self._exclude:
            matching = Patterns("--exclude", [pattern])
            if not (matches := {name for name in (*names, *self._files) if name in matching}):
                raise InvalidInputError(f"--exclude {pattern!r} matches none of the names in the source.")
            kept -= matches
        if self._exclude and not kept:
            raise InvalidInputError("--exclude leaves nothing to import.")
        return kept

    def completed(self, entries: Sequence[Incoming]) -> list[Incoming]:
        """Return all that the checkpoint will hold: these entries under their new names, and the rest of the source."""
        if not entries:
            raise InvalidInputError(f"{self.path} has no tensor and no value.")
        renamed = [each._replace(box=each.box._replace(name=self.prefix + each.box.name)) for each in entries]
        return [*renamed, *self._trees(entries), *self.hidden, *self.side_files()]

    @property
    def step(self) -> int:
        """The step that the source says it is, or else 0."""
        if self._label:
            return self._label.step
        return int(match[1]) if (match := _STEP_FOLDER.fullmatch(self.folder.resolve().name)) else 0

    @cached_property
    def _label(self) -> Label | None:
        if not (self.folder / LABEL_NAME).is_file():
            return None
        sizes = {name: path.stat().st_size for name, path in self._used.items()}
        try:
            label = msgspec.json.decode(self.file(LABEL_NAME).read_bytes(), type=Label)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{self.folder / LABEL_NAME} is damaged: {error}.") from None
        if sizes.items() <= label.sizes.items():
            return label
        self.left_out.append(f"{LABEL_NAME} (it is of other files)")
        return None

    def _trees(self, entries: Sequence[Incoming]) -> Iterator[Incoming]:
        if (label := self._label) and label.trees:
            if not (self.prefix or self._exclude):
                yield from (incoming_packed(name, data) for name, data in label.trees.items())
                for name, by_rank in label.trees_by_rank.items():
                    yield from of_ranks([incoming_packed(name, data) for data in by_rank])
                return
            self.left_out.append(f"the types of keys and containers in {LABEL_NAME} (they are of the whole state)")
        *outer, start = self.prefix.split(".")
        paths = (self.nesting.get(name, (name,)) for name in dict.fromkeys(each.box.name for each in entries))
        tree = Tree.of_paths((*outer, f"{start}{first}", *inner) for first, *inner in paths)
        if len(tree.branches) > 1:
            yield from (incoming_value(name, data) for name, data in tree.entries().items())

    def side_files(self) -> Iterator[Incoming]:
        excluded = Patterns("--exclude", self._exclude)
        for name in (each for each in self._files if each not in self._used and each not in excluded):
            if not self._is_within(name):
                self.left_out.append(f"{name} (it leads out of the folder)")
            elif not ((path := self.folder / name).is_file() and os.access(path, os.R_OK) and can_be_side_file(name)):
                self.left_out.append(name if name.isprintable() else ascii(name))
            elif (size := path.stat().st_size) > SIDE_FILE_BYTES_MAX:
                self.left_out.append(f"{name} (it has over {SIDE_FILE_BYTES_MAX // MIB} MiB)")
            else:
                self.unrestored += [] if name in self._read_too else [name]
                yield incoming_bytes(SIDE_FILES + name, size, partial(read_range, path, 0, size))

    def _walk(self, prefix: str = "") -> Iterator[str]:
        """Yield the names of the files. A folder that is hidden, linked or closed stands for all that is in it."""
        for each in os.scandir(self.folder / prefix):
            if each.is_dir(follow_symlinks=False) and each.name[0] != "." and os.access(each, os.R_OK | os.X_OK):
                yield from self._walk(f"{prefix}{each.name}/")
            else:
                yield prefix + each.name

    def _is_within(self, name: str) -> bool:
        if self.folder / name == self.path:  # The user has named this one.
            return True
        homes = [home := Path(os.path.realpath(self.folder))]
        # In Hugging Face's cache, each file in `snapshots/<revision>` is a link into `blobs`.
        homes += [each.parent / "blobs" for each in home.parents if each.name == "snapshots"][:1]
        return "\0" not in name and any(map(Path(os.path.realpath(self.folder / name)).is_relative_to, homes))
