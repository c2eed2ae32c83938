"""Reads the pickles in a DCP folder, or in a loader's state, without importing or calling whatever they name.

This module has the shape that `torch.load` wants of a `pickle_module`.
"""

import io
import math
import operator
import pickle
import random
import sys
from collections.abc import Callable
from enum import Enum
from types import SimpleNamespace
from typing import Any, ClassVar

import numpy as np
import torch

from shardline.format.values import registered_enums
from shardline.torch.dcp.generators import NUMPY_GENERATORS, require_sound_generator
from shardline.torch.dcp.nesting import Outline

_ALLOWED = {
    "_codecs": "encode",
    "_io": "BytesIO",
    "argparse": "Namespace",
    "builtins": "bool bytearray bytes complex dict float frozenset int list set str tuple",
    "__builtin__": "bool bytearray bytes complex dict float frozenset int list long set tuple unicode",
    "collections": "Counter OrderedDict defaultdict deque",
    "numpy": "dtype",
    "pathlib": "PosixPath",
    "types": "SimpleNamespace",
    "torch": "Size device",
    "torch._utils": "_rebuild_parameter _rebuild_tensor_v2 _rebuild_tensor_v3",
    "torch.serialization": "_get_layout",
    "torch.storage": "UntypedStorage",
    "torch.distributed.checkpoint.filesystem": "_StorageInfo",
    "torch.distributed.checkpoint.metadata": "BytesStorageMetadata ChunkStorageMetadata Metadata MetadataIndex "
    "TensorProperties TensorStorageMetadata _MEM_FORMAT_ENCODING",
}
"""By module, the names that DCP's metadata and plain values are made with."""
_HAS_OBJECT, _ALIGNED_STRUCT = 0x01, 0x80
"""These are two of NumPy's flags of a dtype."""
_STEPS: dict[int, Any] = pickle._Unpickler.dispatch
"""What the slow unpickler does for each opcode."""
_GENERATORS = NUMPY_GENERATORS | {("random", "Random"): random.Random, ("torch._C", "Generator"): torch.Generator}
_METHODS = "__setstate__", "add", "append", "extend"
ZIP_MAGIC = b"PK\x03\x04"


class _Unknown:
    """Takes the place of any other class or function, and does nothing.

    A trainer's additions to the metadata are then ignored, and a value that holds one is refused as not plain.
    """

    def __init__(self, *_: object, **__: object) -> None:
        pass

    __call__ = __setstate__ = __setitem__ = append = extend = __init__


def _blank_array(kind: type, *_: object) -> Any:
    """A pickle fills this array next. With NumPy's own constructor, it could have any bytes taken for pointers."""
    return np.empty(0, np.int8) if kind.__name__ == "numpy.ndarray" else _Unknown()


def _scalar(dtype: np.dtype[Any], *data: Any) -> Any:
    """NumPy would read a scalar with objects in it from an array that may be empty."""
    if dtype.hasobject:
        raise pickle.UnpicklingError("it has a scalar of NumPy's with objects in it")
    make: Any = np.int8().__reduce__()[0]
    return make(dtype, *data)


def _dtype_with(blank: np.dtype[Any], state: tuple[Any, ...]) -> np.dtype[Any]:
    """Make the dtype that a pickled state describes, with NumPy's constructor. That checks what it is given, whereas
    `__setstate__` would take any flags and sizes."""
    _, order, subarray, names, fields, size, _, flags, *extra = state
    description: Any = blank
    if subarray is not None:
        description = subarray
    elif names is not None:
        formats, offsets = ([fields[name][column] for name in names] for column in (0, 1))
        description = {"names": names, "formats": formats, "offsets": offsets, "itemsize": size}
        description["titles"] = [fields[name][2] if len(fields[name]) > 2 else None for name in names]
        description["aligned"] = bool(flags & _ALIGNED_STRUCT)
    elif blank.kind in "mM":
        unit, count, *_ = extra[0][1]
        description = blank if unit == b"generic" else f"{blank.kind}8[{count}{unit.decode()}]"
    dtype: np.dtype[Any] = np.dtype(description)
    dtype = dtype.newbyteorder(">") if order == ">" else dtype
    if dtype.__reduce__()[2][1:6] != state[1:6] or dtype.hasobject != bool(flags & _HAS_OBJECT):
        raise pickle.UnpicklingError(f"it has a dtype like {dtype} that cannot be rebuilt safely")
    return dtype


def _extension_type(name: str) -> type | None:
    """These are bfloat16, int4 and the like, of which each release of ml_dtypes has more."""
    import ml_dtypes

    found = vars(ml_dtypes).get(name)
    return found if isinstance(found, type) and issubclass(found, np.generic) else None


def _require_own_methods(target: object) -> None:
    """An unpickler fills an object through its methods. A pickle may not choose those, or change what is shared."""
    own = getattr(target, "__dict__", {})
    if isinstance(target, Enum) or any(callable(own[name]) for name in _METHODS if name in own):
        raise pickle.UnpicklingError("it changes a member of an enum, or gives an object a method")


def _require_callable(target: object) -> None:
    """A storage's constructor takes a number for the address of an allocator. Sound pickles only name the class."""
    if isinstance(target, type) and issubclass(target, torch.UntypedStorage | torch.TypedStorage):
        raise pickle.UnpicklingError("it makes a storage of its own")


def _guarded(opcode: bytes, check: Callable[[object], None], find: Callable[[Any], object]) -> dict[int, Any]:
    def step(unpickler: Any) -> None:
        check(find(unpickler))
        _STEPS[opcode[0]](unpickler)

    return {opcode[0]: step}


class _Memo(dict[int, Any]):
    """Gives each dtype or array that has been rebuilt in the place of its blank."""

    def __init__(self) -> None:
        self.rebuilt: dict[int, tuple[object, object]] = {}
        """By the blank's `id`, the blank and what takes its place."""

    def __getitem__(self, key: int) -> Any:
        found = super().__getitem__(key)
        return self.rebuilt.get(id(found), (found, found))[1]


class Unpickler(pickle._Unpickler):
    """This is Python's slow unpickler, because only that lets us see each call and state beforehand."""

    stack: list[Any]
    memo: _Memo

    def __init__(self, file: io.BytesIO, **options: Any) -> None:
        super().__init__(file, **options)
        self._file, self.memo = file, _Memo()

    def load(self) -> Any:
        Outline(self._file.getvalue(), self._file.tell())
        return super().load()

    def load_build(self) -> None:
        target, state = self.stack[-2:]
        if isinstance(target, np.dtype):
            self._replace(target, _dtype_with(target, state))
            return
        if isinstance(target, np.ndarray):
            shape, dtype, _, items = state[-4:]
            count = math.prod(operator.index(length) for length in shape)  # NumPy's own integers could wrap round
            if target.size or (dtype.hasobject and not (type(items) is list and len(items) == count)):
                raise pickle.UnpicklingError("it fills an array twice, or with the wrong number of objects")
            if dtype.byteorder in "<>" and not dtype.isnative:  # NumPy would convert it, and so change its dtype.
                target.__setstate__((*state[:-3], dtype.newbyteorder("="), *state[-2:]))
                self._replace(target, target.view(dtype))
                return
        _require_own_methods(target)
        # With `__dict__` among its slots, an object would fill another dict, and nest more than its outline shows.
        has_slots = not hasattr(target, "__setstate__") and isinstance(state, tuple) and len(state) == 2
        if has_slots and any(name in ("__dict__", "__class__") for name, _ in (state[1] or {}).items()):
            raise pickle.UnpicklingError("it replaces an object's class or all its attributes")
        _STEPS[pickle.BUILD[0]](self)
        require_sound_generator(target)

    def _replace(self, blank: object, rebuilt: object) -> None:
        self.stack[-2:] = [rebuilt]
        self.memo.rebuilt[id(blank)] = blank, rebuilt

    def _instantiate(self, kind: Any, arguments: Any) -> None:
        raise pickle.UnpicklingError("it makes an object as only Python 2 did")

    dispatch: ClassVar[dict[int, Any]] = {
        **_STEPS,
        pickle.BUILD[0]: load_build,
        **_guarded(pickle.REDUCE, _require_callable, lambda self: self.stack[-2]),
        **_guarded(pickle.NEWOBJ, _require_callable, lambda self: self.stack[-2]),
        **_guarded(pickle.NEWOBJ_EX, _require_callable, lambda self: self.stack[-3]),
        **_guarded(pickle.APPEND, _require_own_methods, lambda self: self.stack[-2]),
        **_guarded(pickle.APPENDS, _require_own_methods, lambda self: self.metastack[-1][-1]),
        **_guarded(pickle.ADDITEMS, _require_own_methods, lambda self: self.metastack[-1][-1]),
    }

    def find_class(self, module: str, name: str) -> Any:
        if name in _ALLOWED.get(module, "").split():
            return super().find_class(module, name)
        if module in ("numpy._core.multiarray", "numpy.core.multiarray") and name in ("_reconstruct", "scalar"):
            return _scalar if name == "scalar" else _blank_array
        if module == "ml_dtypes" and (scalar := _extension_type(name)):
            return scalar
        if module == "torch" and isinstance(dtype := vars(torch).get(name), torch.dtype):
            return dtype
        for kind in registered_enums():  # Calling an enum only looks up one of its members.
            if (kind.__module__, kind.__qualname__) == (module, name):
                return kind
        return self.find_other(module, name)

    def find_other(self, module: str, name: str) -> Any:
        return type(f"{module}.{name}", (_Unknown,), {})


class StateUnpickler(Unpickler):
    """For a state that a trainer has pickled itself, and of which nothing may be dropped."""

    device: ClassVar[str | None] = None
    """Where its tensors go. By default that is where they were."""

    def find_other(self, module: str, name: str) -> Any:
        if (module, name) == ("numpy", "ndarray"):
            return super().find_other(module, name)  # only ever an argument of `_blank_array`
        if (module, name) == ("torch.storage", "_load_from_bytes"):  # PyTorch's own would unpickle anything.
            return self._load_storage
        if generator := _GENERATORS.get((module, name)):
            return generator
        for each in torch.serialization.get_safe_globals():
            found, full_name = each if isinstance(each, tuple) else (each, f"{each.__module__}.{each.__qualname__}")
            if full_name == f"{module}.{name}":
                return found
        raise pickle.UnpicklingError(
            f"it asks for {module}.{name}. If that belongs there, give it to `torch.serialization.add_safe_globals`"
        )

    @classmethod
    def load_saved(cls, data: bytes) -> Any:
        """Read what `torch.save` wrote, as an archive or in its older form, which is several pickles in a row."""
        if data.startswith(ZIP_MAGIC):
            _open_archive(io.BytesIO(data))
        module: Any = SimpleNamespace(__name__=__name__, Unpickler=cls, load=lambda *a, **k: cls(*a, **k).load())
        return torch.load(io.BytesIO(data), cls.device, pickle_module=module, weights_only=False)

    def _load_storage(self, data: bytes) -> Any:
        if not isinstance(found := self.load_saved(data), torch.UntypedStorage | torch.TypedStorage):
            raise pickle.UnpicklingError("it has something else in the place of a tensor's bytes")
        return found


def load_state(data: bytes) -> Any:
    """Raise UnpicklingError for a name that is neither in the list above nor declared safe by the program."""
    return StateUnpickler(io.BytesIO(data)).load()


def names_in(data: bytes) -> set[tuple[str, str]]:
    """Return what a pickle asks for, quickly and without making any of it. It must be this process's own."""
    names = set()

    class Lister(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            names.add((module, name))
            return _Unknown

    Lister(io.BytesIO(data)).load()
    return names


def load(file: Any, **options: Any) -> Any:
    return Unpickler(io.BytesIO(file.read()), **options).load()


def load_archive(data: bytes) -> Any:
    """Read what `torch.save` wrote."""
    _open_archive(io.BytesIO(data))
    return torch.load(io.BytesIO(data), "cpu", pickle_module=sys.modules[__name__], weights_only=False)


def load_tensor(file: Any, device: str) -> Any:
    """Read an archive that is too large to copy, with PyTorch's own list of names.

    Megatron adds NumPy's constructors to that list, and those would take any bytes for pointers.
    """
    Outline(pickled := _open_archive(file).get_record("data.pkl"))
    if b"numpy" in pickled:
        raise pickle.UnpicklingError("it has something of NumPy's in the place of a tensor")
    file.seek(0)
    return torch.load(file, device, weights_only=True)


def _open_archive(file: Any) -> Any:
    """For TorchScript or a tar file, `torch.load` would go round the list above."""
    file.seek(0)
    if file.read(len(ZIP_MAGIC)) != ZIP_MAGIC:
        raise ValueError("it is not a zip archive")
    file.seek(0)
    if "constants.pkl" in (archive := torch._C.PyTorchFileReader(file)).get_all_records():
        raise ValueError("it is a TorchScript program, which is never run")
    return archive
