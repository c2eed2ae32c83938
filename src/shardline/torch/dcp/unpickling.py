"""Reads the pickles in a DCP folder, or in a loader's state, without importing or calling whatever they name.

This module has the shape that `torch.load` wants of a `pickle_module`.
"""

import codecs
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
from shardline.torch.dcp.allowance import OBJECT_BYTES, allowance, bytes_in, charge, charge_for_walking
from shardline.torch.dcp.generators import NUMPY_GENERATORS, require_sound_generator
from shardline.torch.dcp.nesting import Outline
from shardline.torch.insides import unpacked_bytes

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
_GETATTR = ("builtins", "getattr"), ("__builtin__", "getattr")
_METHODS = "__setstate__", "add", "append", "extend"
_ALLOWED_PACKAGES = {module.partition(".")[0] for module in _ALLOWED} | {"ml_dtypes", "random", "shardline"}
_ITEM_BYTES_MAX = 16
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


def _member_of(kind: object, name: object) -> Any:
    """Stands for `getattr`, by which Python 3.11.2 pickles a member of an enum. It finds no other attribute."""
    if isinstance(kind, type) and issubclass(kind, Enum) and type(name) is str and name in kind.__members__:
        return kind[name]
    return kind() if isinstance(kind, type) and issubclass(kind, _Unknown) else _Unknown()


def _required_member_of(kind: object, name: object) -> Any:
    if isinstance(member := _member_of(kind, name), _Unknown):
        raise pickle.UnpicklingError("it asks for builtins.getattr, and not for a member of an enum")
    return member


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


def _require_container(target: object) -> None:
    if isinstance(target, torch.Tensor | np.ndarray):
        raise pickle.UnpicklingError("it writes into an array by index")


def _is_program_s_own(target: Any) -> bool:
    """The program answers for a class or function that it has declared safe. What stands in for others does nothing."""
    if isinstance(target, type) and issubclass(target, _Unknown | Enum):
        return issubclass(target, _Unknown)
    return str(getattr(target, "__module__", "shardline")).partition(".")[0] not in _ALLOWED_PACKAGES


def _charge_for_call(target: Any, arguments: Any, keywords: Any = None) -> None:
    _require_callable(target)
    if type(arguments) is not tuple or not (keywords is None or type(keywords) is dict):
        raise pickle.UnpicklingError("it makes a call with something else than arguments")
    charge(8 * (len(arguments) + len(keywords or ())))
    if isinstance(target, _Unknown) or _is_program_s_own(target):
        return
    if target in (bytes, bytearray, str, codecs.encode):  # They also take a length, or a codec that makes much more.
        is_copy = len(arguments) <= 1 and all(type(each) in (bytes, str, list) for each in arguments)
        is_text = len(arguments) == 2 and type(arguments[1]) is str and arguments[1] in ("latin1", "latin-1")
        if keywords or not (is_copy or is_text):
            raise pickle.UnpicklingError("it makes bytes or text in a way that could ask for any amount of memory")
    if target in (torch._utils._rebuild_tensor_v2, torch._utils._rebuild_tensor_v3):
        charge_for_walking(arguments[1:])
        _require_within_storage(*arguments)
    elif target is torch._utils._rebuild_parameter and isinstance(arguments[0], torch.Tensor):
        charge_for_walking(arguments[1:])
    elif arguments or keywords:
        charge_for_walking((arguments, keywords))


def _require_within_storage(storage: Any, offset: int, shape: Any, strides: Any, *rest: Any) -> None:
    """PyTorch would grow the storage to any size."""
    if not isinstance(storage, torch.TypedStorage):
        raise pickle.UnpicklingError("it has something else in the place of a tensor's bytes")
    dtype = next((each for each in rest[2:3] if isinstance(each, torch.dtype)), storage.dtype)
    steps = ((operator.index(n) - 1) * operator.index(stride) for n, stride in zip(shape, strides, strict=True))
    if all(shape) and (operator.index(offset) + sum(steps) + 1) * dtype.itemsize > bytes_in(storage):
        raise pickle.UnpicklingError("it has a tensor that asks for more memory than its storage has")


def _charge_for_state(target: Any, state: Any) -> None:
    if isinstance(target, torch.Tensor | torch.UntypedStorage | torch.TypedStorage):
        raise pickle.UnpicklingError("it changes a tensor")
    if isinstance(target, np.ndarray) and type(state) is tuple and type(state[-3]) is np.dtypes.ObjectDType:
        charge_for_walking(state[:-1])  # The items are only pointed to.
        charge(8 * len(state[-1]))
    elif not hasattr(target, "__setstate__"):
        for part in state if isinstance(state, tuple) else [state]:
            charge(OBJECT_BYTES * (len(part) if isinstance(part, dict) else 1))
    elif not _is_program_s_own(type(target)):
        charge_for_walking(state)


def _charged(opcode: bytes, count: int) -> dict[int, Any]:
    def step(unpickler: Any) -> None:
        _charge_for_call(*unpickler.stack[-count:])
        _STEPS[opcode[0]](unpickler)

    return {opcode[0]: step}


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
        self._storage_keys: set[object] = set()

    def load(self) -> Any:
        Outline(data := self._file.getvalue(), self._file.tell())
        with allowance(len(data)):
            return super().load()

    def load_binpersid(self) -> None:
        """`torch.load` makes a storage of the length that the pickle names, once for each key."""
        charge_for_walking(name := self.stack[-1])
        if not (type(name) is tuple and name[0] in ("storage", b"storage")):
            raise pickle.UnpicklingError("it refers to something else than a tensor's bytes")
        if name[2] not in self._storage_keys:
            self._storage_keys.add(name[2])
            charge(_ITEM_BYTES_MAX * operator.index(name[4]))
        _STEPS[pickle.BINPERSID[0]](self)

    def load_reduce(self) -> None:
        _charge_for_call(*(call := self.stack[-2:]))
        _STEPS[pickle.REDUCE[0]](self)
        # Outside an archive no two tensors share a storage. If they did, to pickle them again would copy it for each.
        if isinstance(made := self.stack[-1], torch.Tensor) and call[0] is not torch._utils._rebuild_parameter:
            charge(0 if self._storage_keys or made.layout != torch.strided else bytes_in(made.untyped_storage()))

    def load_build(self) -> None:
        target, state = self.stack[-2:]
        _charge_for_state(target, state)
        if isinstance(target, np.dtype):
            self._replace(target, _dtype_with(target, state))
            return
        if isinstance(target, np.ndarray):
            shape, dtype, _, items = state[-4:]
            count = math.prod(operator.index(length) for length in shape)  # NumPy's own integers could wrap round
            if target.size or (dtype.hasobject and not (type(items) is list and len(items) == count)):
                raise pickle.UnpicklingError("it fills an array twice, or with the wrong number of objects")
            charge(count * dtype.itemsize)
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
        pickle.BINPERSID[0]: load_binpersid,
        pickle.REDUCE[0]: load_reduce,
        **_charged(pickle.NEWOBJ, 2),
        **_charged(pickle.NEWOBJ_EX, 3),
        **_guarded(pickle.SETITEM, _require_container, lambda self: self.stack[-3]),
        **_guarded(pickle.SETITEMS, _require_container, lambda self: self.metastack[-1][-1]),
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
        if (module, name) in _GETATTR:
            return _member_of
        return type(f"{module}.{name}", (_Unknown,), {})


class _Outliner(Unpickler):
    """Reads no tensor's bytes. Before 2.12, `torch.load` reads them all even for the meta device."""

    def load(self) -> Any:
        vars(self)["persistent_load"] = _storage_without_bytes  # in place of the one that `torch.load` has set
        return super().load()


def _storage_without_bytes(name: tuple[Any, ...]) -> torch.TypedStorage:
    _, kind, _, _, count = name
    dtype = torch.uint8 if kind is torch.UntypedStorage else kind.dtype
    storage = torch.UntypedStorage(count * dtype.itemsize, device="meta")
    return torch.TypedStorage(wrap_storage=storage, dtype=dtype, _internal=True)


class StateUnpickler(Unpickler):
    """For a state that a trainer has pickled itself, and of which nothing may be dropped."""

    device: ClassVar[str | None] = None
    """Where its tensors go. By default that is where they were."""

    def find_other(self, module: str, name: str) -> Any:
        if (module, name) == ("numpy", "ndarray"):
            return super().find_other(module, name)  # only ever an argument of `_blank_array`
        if (module, name) == ("torch.storage", "_load_from_bytes"):  # PyTorch's own would unpickle anything.
            return self._load_storage
        if (module, name) in _GETATTR and getattr not in torch.serialization.get_safe_globals():
            return _required_member_of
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
        module: Any = SimpleNamespace(__name__=__name__, Unpickler=cls, load=lambda *a, **k: cls(*a, **k).load())
        with allowance(len(data)):
            if data.startswith(ZIP_MAGIC):
                _open_archive(io.BytesIO(data))
            return torch.load(io.BytesIO(data), cls.device, pickle_module=module, weights_only=False)

    def _load_storage(self, data: bytes) -> Any:
        if not isinstance(found := self.load_saved(data), torch.UntypedStorage | torch.TypedStorage):
            raise pickle.UnpicklingError("it has something else in the place of a tensor's bytes")
        return found


def load_state(data: bytes) -> Any:
    """Raise UnpicklingError for a name that is neither in the list above nor declared safe by the program."""
    return StateUnpickler(io.BytesIO(data)).load()


class _ChargedBuffer(io.BytesIO):
    def write(self, data: Any, /) -> int:
        charge(memoryview(data).nbytes)
        return super().write(data)


def pickle_again(value: Any, size: int, protocol: int = pickle.DEFAULT_PROTOCOL) -> bytes:
    """For what was read from a pickle of that size. A number that it named often is written out each time."""
    with allowance(size):  # Below protocol 4, the pickler writes nothing until it has all.
        pickle.dump(value, buffer := _ChargedBuffer(), max(protocol, 4))
    return buffer.getvalue() if protocol >= 4 else pickle.dumps(value, protocol)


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
    with allowance(len(data)):
        _open_archive(io.BytesIO(data))
        return torch.load(io.BytesIO(data), "cpu", pickle_module=sys.modules[__name__], weights_only=False)


def load_tensor(file: Any, device: str) -> torch.Tensor:
    """Read an archive that is too large to copy. A stride of 0 may not make the tensor far larger than that."""
    with allowance(file.seek(0, io.SEEK_END)):
        if b"numpy" in _open_archive(file).get_record("data.pkl"):
            raise pickle.UnpicklingError("it has something of NumPy's in the place of a tensor")
        file.seek(0)
        module: Any = SimpleNamespace(__name__=__name__, Unpickler=_Outliner if device == "meta" else Unpickler)
        tensor = torch.load(file, device, pickle_module=module, weights_only=False)
        if not isinstance(tensor, torch.Tensor):
            raise pickle.UnpicklingError("it has something else in the place of a tensor")
        charge(tensor.nbytes)
    return tensor


def _open_archive(file: Any) -> Any:
    """For TorchScript or a tar file, `torch.load` would go round the list above."""
    file.seek(0)
    if file.read(len(ZIP_MAGIC)) != ZIP_MAGIC:
        raise ValueError("it is not a zip archive")
    file.seek(0)
    if "constants.pkl" in (archive := torch._C.PyTorchFileReader(file)).get_all_records():
        raise ValueError("it is a TorchScript program, which is never run")
    charge(unpacked_bytes(archive, file))  # They may be compressed.
    return archive
