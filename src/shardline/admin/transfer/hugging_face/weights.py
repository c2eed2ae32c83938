"""Finds a template's model in a checkpoint. `from_pretrained` fills a missing weight at random, so none may be."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Mapping, Sequence
from typing import NamedTuple

from shardline.admin.transfer.hugging_face import llama
from shardline.admin.transfer.hugging_face.llama import Weight
from shardline.admin.transfer.hugging_face.template import Template, parts_of
from shardline.errors import InvalidInputError
from shardline.plan.boxes import Tensor

log = logging.getLogger("shardline")

_HEAD = "lm_head.weight"
_WRAPPERS = re.compile(r"(?<![^.])(_orig_mod|_checkpoint_wrapped_module|_fsdp_wrapped_module)\.")
_COMPUTED = re.compile(
    r".*\.(rotary_emb\.inv_freq|position_ids|(attn|attention)\.(masked_)?bias|EncDecAttention\.relative_\w+\.weight)"
)
"""Older models' files have these tensors, which Transformers now computes or does without."""


class Weights(NamedTuple):
    names: dict[Tensor, str]
    head_rows: dict[Tensor, int]


def find_weights(
    tensors: Sequence[Tensor], template: Template, prefix: str | None, are_equal: Callable[[Tensor, Tensor], bool]
) -> Weights:
    """`prefix` says where the model is in the state. Without it, the names must show that."""
    arrays = [each for each in tensors if each.is_array]
    if len(saved := {_WRAPPERS.sub("", each.name): each for each in arrays}) < len(arrays):
        raise InvalidInputError("Without the names of PyTorch's wrappers, two tensors have one name. Narrow --match.")
    prefix = _find_prefix(saved, template) if prefix is None else _WRAPPERS.sub("", prefix and f"{prefix.rstrip('.')}.")
    heads = _heads_beside(prefix, saved, template)
    if not (saved := {name.removeprefix(prefix): each for name, each in saved.items() if name.startswith(prefix)}):
        raise InvalidInputError(f"No tensor's name begins with {prefix!r}. `shardline show` lists the names.")
    if llama.is_of_torchtitan(saved) and not llama.is_of_torchtitan(template.shapes):
        wanted = llama.weights_of(template)
    else:
        wanted = {name: Weight(name, shape) for name, shape in (template.shapes or dict.fromkeys(saved)).items()}
        if not template.shapes:
            log.warning("%s lists no weights, so only `from_pretrained` can tell if one is missing.", template.origin)

    def misfit(problem: str) -> InvalidInputError:
        return InvalidInputError(
            f"The step does not fit the model of {template.origin}: {problem}. If the job's model differs or "
            "has other names, give --like a folder with only that model's config and tokenizer."
        )

    def twin_of(tensor: Tensor) -> str | None:
        return next((name for name, each in found.items() if each != tensor and are_equal(each, tensor)), None)

    found = {name: saved[each.saved_name] for name, each in wanted.items() if each.saved_name in saved}
    # The head is needless only if the weight that it is tied to is there under a name of its own.
    has_embedding = any(re.search(r"(embed\w*|wte|shared)\.weight\Z", name) for name in found)
    is_head_tied = has_embedding and template.config.get("tie_word_embeddings") is True
    for name, (saved_name, shape, _) in wanted.items():
        if name in found and shape not in (None, found[name].shape):
            raise misfit(f"{found[name].name!r} has the shape {found[name].shape}, and not {shape}")
        if name not in found and not (_COMPUTED.fullmatch(name) or (name == _HEAD and is_head_tied)):
            raise misfit(f"it lacks {prefix + saved_name!r}")
    others = _others_of_the_model(saved, [each.saved_name for each in wanted.values()], is_alone=bool(prefix))
    for name, tensor in [*((name, saved[name]) for name in others), *heads]:
        if not (_COMPUTED.fullmatch(name) or twin_of(tensor)):
            raise misfit(f"that has no place for {tensor.name!r}, which --match can leave out")
    if is_head_tied and _HEAD in found:
        if not twin_of(found[_HEAD]):
            raise misfit(f"its config ties {_HEAD!r} to the embedding, and the two were saved with different values")
        del found[_HEAD]
    names = {tensor: name for name, tensor in found.items()}
    in_order = {each: names[each] for each in arrays if each in names}
    return Weights(in_order, {tensor: wanted[name].head_rows for tensor, name in names.items()})


def _find_prefix(saved: Collection[str], template: Template) -> str:
    """Return the one prefix under which the state has the most of the model's names."""
    counts = _count_prefixes(saved, {*template.shapes, _HEAD, llama.EMBEDDING})
    # A second copy, such as an average of the weights, may lack a few of them. It still leaves the choice open.
    choices = sorted(prefix for prefix, count in counts.items() if 2 * count >= max(counts.values()))
    if len(choices) != 1:
        doubt = f"There is one under each of {', '.join(map(repr, choices[:5]))}" if choices else "No name shows that"
    elif not template.shapes and (part := _part_beside(choices[0], saved, template)):
        doubt = f"The head is under {choices[0]!r}, but by the config {part!r} may belong to the model too"
    else:
        return choices[0]
    raise InvalidInputError(
        f"Say where the model is in the state with --strip-prefix, such as 'model.', or '' for all of it. {doubt}."
    )


def _part_beside(prefix: str, saved: Collection[str], template: Template) -> str | None:
    """Return a weight next to `prefix` that is named after a part of the config, as `vision_config` is one."""
    parent = re.sub(r"[^.]*\.\Z", "", prefix)
    parts = tuple(parent + key.removesuffix("_config") for key in parts_of(template.config))
    return next((name for name in saved if name.startswith(parts) and not name.startswith(prefix)), None)


def _heads_beside(prefix: str, saved: Mapping[str, Tensor], template: Template) -> list[tuple[str, Tensor]]:
    """Return the weights that may be a head of the model under `prefix`, which is then only its trunk.

    Some folders name a trunk's weights without their first word, as GPT-2's has `wte` for `transformer.wte`. Only
    Transformers knows that word. So every module next to the trunk counts, but for copies of it, such as an average.
    """
    firsts = {name.removeprefix(prefix).split(".")[0] for name in saved if name.startswith(prefix)}
    if not (prefix and template.shapes) or firsts & {"model", "lm_head", str(template.config.get("model_type"))}:
        return []
    parent, branches = re.sub(r"[^.]*\.\Z", "", prefix), defaultdict[str, list[str]](list)
    for name in (name for name in saved if name.startswith(parent) and not name.startswith(prefix)):
        branches[name.removeprefix(parent).split(".")[0]].append(name)
    return [
        (name, saved[name])
        for names in branches.values()
        if 2 * max(_count_prefixes(names, template.shapes).values(), default=0) < len(template.shapes)
        for name in names
        if name.endswith((".weight", ".bias"))
    ]


def _count_prefixes(names: Collection[str], known: Container[str]) -> Counter[str]:
    """Count for each prefix how many of the known names follow it."""
    starts = ((name, start) for name in names for start in (0, *(dot.end() for dot in re.finditer(r"\.", name))))
    return Counter(name[:start] for name, start in starts if name[start:] in known)


def _others_of_the_model(saved: Mapping[str, Tensor], wanted: Collection[str], is_alone: bool) -> list[str]:
    """A model at the top of the state has the optimizer beside it, so only its own branches count there."""
    branches = {name.split(".")[0] for name in (*wanted, _HEAD)}
    return sorted(name for name in saved.keys() - wanted if is_alone or name.split(".")[0] in branches)
