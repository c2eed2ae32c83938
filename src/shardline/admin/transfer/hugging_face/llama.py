"""torchtitan's Llama under Transformers' names. A test compares the result with that of torchtitan's own adapter."""

from collections.abc import Container
from typing import Annotated, Literal, NamedTuple

import msgspec

from shardline.admin.transfer.hugging_face.template import Template
from shardline.errors import InvalidInputError

EMBEDDING = "tok_embeddings.weight"
_Count = Annotated[int, msgspec.Meta(ge=1, le=1 << 24)]


class Weight(NamedTuple):
    saved_name: str
    shape: tuple[int, ...] | None
    head_rows: int = 0
    """torchtitan rotates neighbouring rows of a head together, and Transformers a row from each half of it."""


class _Config(msgspec.Struct):
    model_type: Literal["llama"]
    vocab_size: _Count
    hidden_size: _Count
    intermediate_size: _Count
    num_hidden_layers: _Count
    num_attention_heads: _Count
    num_key_value_heads: _Count | None = None
    head_dim: _Count | None = None
    attention_bias: bool = False
    mlp_bias: bool = False


def is_of_torchtitan(names: Container[str]) -> bool:
    return EMBEDDING in names


def weights_of(template: Template) -> dict[str, Weight]:
    """Return all that the template's Llama has, by Transformers' names."""
    try:
        config = msgspec.convert(template.config, _Config)
        width, inner, heads = config.hidden_size, config.intermediate_size, config.num_attention_heads
        if (head := config.head_dim or width // heads) % 2 or config.attention_bias or config.mlp_bias:
            raise ValueError("it has biases, or heads of an odd size")
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(
            f"Of torchtitan's models only Llama can be exported in this format, and the config of {template.origin} "
            f"is not of one: {error}. For another, export with --format dcp, and use torchtitan's own converter."
        ) from None
    queries, keys = heads * head, (config.num_key_value_heads or heads) * head
    layer = {
        "input_layernorm": Weight("attention_norm", (width,)),
        "self_attn.q_proj": Weight("attention.qkv_linear.wq", (queries, width), head),
        "self_attn.k_proj": Weight("attention.qkv_linear.wk", (keys, width), head),
        "self_attn.v_proj": Weight("attention.qkv_linear.wv", (keys, width)),
        "self_attn.o_proj": Weight("attention.wo", (width, queries)),
        "post_attention_layernorm": Weight("ffn_norm", (width,)),
        "mlp.gate_proj": Weight("feed_forward.w1", (inner, width)),
        "mlp.down_proj": Weight("feed_forward.w2", (width, inner)),
        "mlp.up_proj": Weight("feed_forward.w3", (inner, width)),
    }
    return {
        "model.embed_tokens.weight": Weight(EMBEDDING, (config.vocab_size, width)),
        "model.norm.weight": Weight("norm.weight", (width,)),
        "lm_head.weight": Weight("lm_head.weight", (config.vocab_size, width)),
    } | {
        f"model.layers.{number}.{name}.weight": each._replace(saved_name=f"layers.{number}.{each.saved_name}.weight")
        for number in range(config.num_hidden_layers)
        for name, each in layer.items()
    }
