"""Folders that Transformers' `from_pretrained` opens. Neither Transformers nor PyTorch is needed to write one."""

from shardline.admin.transfer.hugging_face.template import Template, template_in, template_kept_by
from shardline.admin.transfer.hugging_face.weights import find_weights

__all__ = ["Template", "find_weights", "template_in", "template_kept_by"]
