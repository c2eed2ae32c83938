"""Transformer Engine unpickles its modules' extra state, so whoever can commit a step could run code in the trainer.

In a process that has imported it, restored extra state is therefore read once with a fixed list of names, before any
module gets it. The bytes themselves are never changed.
"""

import contextlib
import hashlib
import io
import pickle
import pickletools
import re
import sys
from collections.abc import Container, Iterator, Mapping
from enum import EnumType
from itertools import pairwise, starmap
from typing import Any

import numpy as np
import torch

from shardline import InvalidInputError
from shardline.adapter import outline_key
from shardline.torch.dcp.nesting import Outline
from shardline.torch.dcp.unpickling import ZIP_MAGIC, StateUnpickler, pickle_again
from shardline.torch.tensors import bytes_of

_ENGINE = "transformer_engine"
_MEGATRON_RECIPE = "megatron.core.extensions.transformer_engine", "TEDelayedScaling"
_DIGEST = f"{outline_key([])}-digest-without-addresses"
_STORAGE_START = pickle.dumps(torch.serialization.MAGIC_NUMBER, 2)
_ADDRESS = re.compile(rb"Storage\nq.(X.\0\0\0\d+)q", re.DOTALL)
PICKLE_STARTS = [pickle.PROTO + bytes([protocol]) for protocol in range(2, pickle.HIGHEST_PROTOCOL + 1)]


def require_safe_extra_state(name: str, value: Any, exempt: Container[str] = ()) -> None:
    """Look through `value`, which has this name, for extra state. `exempt` names what Transformer Engine never gets."""
    for full_name, found in _extra_states(name, value):
        try:
            if full_name not in exempt:
                _read(found)
        except Exception as error:  # a pickle can raise anything
            raise InvalidInputError(
                f"{full_name!r} is not loaded, since Transformer Engine may unpickle it, and {str(error).rstrip('.')}."
            ) from error


def require_restorable_extra_state(name: str, value: Any, owners: Mapping[str, object]) -> None:
    """Refuse at a save what a restore would refuse. `owners` are the state's objects, by name."""
    exempt: set[str] | None = None
    for full_name, found in _extra_states(name, value):
        try:
            if full_name not in (exempt or ()) and _is_plainly_a_pickle(found):
                _read(found)
        except Exception as error:
            exempt = set[str]().union(*starmap(names_of_other_modules, owners.items()))
            if full_name not in exempt:
                raise InvalidInputError(
                    f"{full_name!r} could not be restored, since Transformer Engine is imported, and "
                    f"{str(error).rstrip('.')}."
                ) from error


def digests_of_pickles(tensors: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    """Return a digest for each pickle that has tensors. Ranks compare that in the pickle's place.

    PyTorch puts each tensor's address into a pickle, so equal states have other bytes, and often another length.
    """
    digests = {}
    for name, tensor in tensors.items() if has_engine() else ():
        if is_extra_state(name) and _is_plainly_a_pickle(tensor):
            with contextlib.suppress(ValueError):  # It is no pickle after all.
                if _STORAGE_START in (data := tensor.cpu().numpy().tobytes()):
                    digests[name] = np.array(list(_digest_of(data)), np.uint8)
    return digests


def name_of_digest(name: str) -> str:
    return f"{name}.{_DIGEST}"


def _digest_of(data: bytes) -> bytes:
    digest, steps = hashlib.sha256(), list(pickletools.genops(data))
    for (opcode, argument, start), (*_, end) in pairwise([*steps, (steps[-1][0], None, len(data))]):
        held = argument if isinstance(argument, bytes) else b""
        if held.startswith(_STORAGE_START) and (address := _ADDRESS.search(held)):
            digest.update(held.replace(address[1], b"", 2))  # It comes twice before the tensor's bytes.
        elif opcode.name != "FRAME":
            digest.update(data[start:end])
    return digest.digest()


def is_extra_state(name: str) -> bool:
    return name.rpartition(".")[2] == "_extra_state"


def has_engine() -> bool:
    return _ENGINE in sys.modules


def _is_plainly_a_pickle(value: object) -> bool:
    """Raw bytes look like a dangerous pickle now and then, and that must not stop a job."""
    if not isinstance(value, torch.Tensor):
        return isinstance(value, io.BytesIO) and value.getvalue().startswith((ZIP_MAGIC, *PICKLE_STARTS))
    is_bytes = type(value) is torch.Tensor and value.dtype == torch.uint8 and value.dim() == 1 and not value.is_meta
    return is_bytes and bytes(value[:2].tolist()) in PICKLE_STARTS and value[-1].item() == pickle.STOP[0]


def is_no_pickle(own: object) -> bool:
    """Whether the extra state that a module has before a restore shows that it is not Transformer Engine's."""
    return isinstance(own, torch.Tensor) and own.dtype != torch.uint8


def names_of_no_pickles(name: str, own: Any) -> set[str]:
    return {full_name for full_name, found in _extra_states(name, own) if is_no_pickle(found)}


def names_of_other_modules(name: str, owner: object) -> set[str]:
    """Return the names of the extra state of those modules that have nothing of Transformer Engine's in them."""
    if not has_engine() or not isinstance(owner, torch.nn.Module):
        return set()
    left_out = "", "_checkpoint_wrapped_module", "_fsdp_wrapped_module"  # A `state_dict()` does not name wrappers.
    return {
        ".".join(each for each in (name, *path.split("."), "_extra_state") if each not in left_out)
        for path, module in owner.named_modules(remove_duplicate=False)
        if not any(kind.__module__.startswith(_ENGINE) for each in module.modules() for kind in type(each).__mro__)
    }


def _extra_states(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    if not has_engine():
        return
    if isinstance(value, Mapping | list | tuple):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            if isinstance(item, Mapping | list | tuple | torch.Tensor | io.BytesIO):
                yield from _extra_states(f"{name}.{key}" if name else str(key), item)
    elif "_extra_state" in name.rpartition(".")[2]:  # A grouped layer adds numbers to the key.
        yield name, value


def _read(value: object) -> None:
    """Transformer Engine gives a tensor of any dtype to `pickle.loads`, and a buffer to `torch.load`."""
    if type(value) in (torch.Tensor, torch.nn.Parameter) and isinstance(value, torch.Tensor) and not value.is_meta:
        data = bytes_of(value.detach().resolve_conj().resolve_neg()).cpu().numpy().tobytes()
        try:
            if Outline(data).may_run_code:
                _EngineUnpickler(io.BytesIO(data)).load()
        except _HasNumPyError:
            # NumPy's own constructors do no harm with what it has itself written of sound objects.
            if data[:2] not in PICKLE_STARTS:
                raise
            if pickle_again(_WithNumPy(io.BytesIO(data)).load(), len(data), data[1]) != data:
                raise
    elif isinstance(value, io.BytesIO) and _may_be_saved_by_torch(data := value.getvalue()):
        _EngineUnpickler.load_saved(data)


def _may_be_saved_by_torch(data: bytes) -> bool:
    if data.startswith(ZIP_MAGIC) or Outline(data).may_run_code:
        return True
    with contextlib.suppress(Exception):
        return bool(pickle.loads(data) == torch.serialization.MAGIC_NUMBER)  # The outline has shown it harmless.
    return False


class _HasNumPyError(pickle.UnpicklingError):
    pass


class _WithNumPy(StateUnpickler):
    device = "cpu"

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) in (("builtins", "getattr"), ("__builtin__", "getattr")):
            return _member_of
        is_recipe = module == f"{_ENGINE}.common.recipe" or (module, name) == _MEGATRON_RECIPE
        if is_recipe or (module.startswith(_ENGINE) and name == "DType"):
            found = getattr(sys.modules.get(module), "__dict__", {}).get(name)
            if isinstance(found, type) and found.__module__ == module:
                return found
        return super().find_class(module, name)


class _EngineUnpickler(_WithNumPy):
    def find_class(self, module: str, name: str) -> Any:
        if module.partition(".")[0] == "numpy":  # We put safe constructors in their place, and the engine would not.
            raise _HasNumPyError(f"it asks for {module}.{name}")
        return super().find_class(module, name)


def _member_of(kind: Any, name: str) -> Any:
    """Some releases of Python pickle a member of an enum by its name."""
    if not isinstance(kind, EnumType) or name not in kind.__members__:
        raise pickle.UnpicklingError("it asks for an attribute")
    return getattr(kind, name)
