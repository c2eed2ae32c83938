# After an import, a `torch.dtype` came back as a tuple

A tester of the operator's tools found this. Commit 9c4015d has it too.

**How it showed.** The NumPy Checkpointer saved a `torch.dtype`, `device` or `Size`, and an operator exported the step and imported it again. The restore returned a tagged tuple in its place, with no error.

**Cause.** These types have two encodings. The import always wrote the one that only the PyTorch Checkpointer decodes.

**Fix.** The import writes them as registered types, which every reader decodes once it has imported `shardline.torch`. One that has not gets an error that names the type.

**Test.** `test_the_core_checkpointer_gets_pytorch_s_plain_values_back_from_an_import` in `tests/integration/admin/test_transfer.py`.

**Cost.** None. A step that was imported earlier keeps its tuples.
