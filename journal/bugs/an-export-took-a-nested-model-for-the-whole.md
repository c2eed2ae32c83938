# `export --format hf` took a nested language model for the whole model

An independent tester of the clients found it, in two runs of two.

**How it showed.** Commit `{"model": Blip2ForConditionalGeneration(config)}`, whose head is `language_model.lm_head`. Export it with a `--like` that has only the config, as the export's own refusals advise. It exits with 0 and writes 12 entries under wrong names, so `from_pretrained` lacks all 61 weights. With `--strip-prefix model.` it is right.

**Cause.** With no list of weights, `_find_prefix` in `admin/transfer/hugging_face/weights.py` went by `lm_head.weight` alone.

**Fix.** If a weight beside that prefix is named after a part of the config, as `vision_model` is after `vision_config`, the export asks for `--strip-prefix`. It does not take the parent by itself, since that weight might be a teacher's. A model whose parts have other names than their configs is still misread.

**Test.** `test_a_language_model_within_a_larger_one_is_not_taken_for_the_whole` in `tests/integration/admin/test_export_hf.py`.
