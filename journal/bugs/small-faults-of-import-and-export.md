# Three small faults of `import` and `export`

An independent tester found this.

**How it showed.** A `._` file of macOS made `import` refuse a folder of safetensors. `from_pretrained` could not open an export whose config had `transformers_weights`. `--file-size` did not take "kB".

**Cause.** The first was taken for weights or for an index. The second named the file of the old weights.

**Fix.** Such files are no candidates, `--format hf` drops that key, and "kB" is a unit.

**Test.** `test_the_config_does_not_name_the_old_weights` and the test after it in `tests/integration/admin/test_export_hf.py`.

**Cost.** None is known.
