# `import` ran a TorchScript program

**How it showed.** The review of 9c4015d made `common.pt` a TorchScript archive, in two scripts of this name. Its code wrote a file outside the folder.

**Cause.** `torch.load` hands such an archive to `torch.jit.load`, and ignores the restricted unpickler.

**Fix.** A value is read into memory, and is loaded only if it is a zip archive that PyTorch's own reader does not take for TorchScript. That also shuts out the old tar format. A pickle can no longer call `numpy.ndarray`, which lays an array over any bytes. Chunks were already read with `weights_only=True`, and `StorageReader` gives DCP only pickles that it has itself made from plain values.

**Test.** `test_a_torchscript_program_is_not_run` and `test_a_pickle_cannot_lay_an_array_over_bytes_of_its_choice` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** A `common.pt` in the format of PyTorch before 1.6 is refused.
