# `export --format hf` took a nested language model for the whole model

An independent tester of the clients found it, in two runs of two. It is **open**.

**How it showed.** Commit `{"model": Blip2ForConditionalGeneration(config)}`, whose head is `language_model.lm_head`. Export it with a `--like` that has only the config, as the export's own refusals advise. It exits with 0 and writes 12 entries under wrong names, so `from_pretrained` lacks all 61 weights. With `--strip-prefix model.` it is right.

**Cause.** With no list of weights, `_find_prefix` in `admin/transfer/hugging_face/weights.py` went by `lm_head.weight` alone.

**Likely fix.** Do not take a part of a model for the whole, if its config says that it has several.
