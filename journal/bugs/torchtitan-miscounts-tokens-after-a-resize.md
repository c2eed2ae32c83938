# torchtitan's count of tokens was wrong after a resize

torchtitan's page had this as a caveat.

**How it showed.** On half the data-parallel size, the logged `n_tokens_seen` fell by half.

**Cause.** Each rank saves the tokens that it has seen itself, and the log has the sum over the present ranks.

**Fix.** A checkpoint notes how many ranks share the count, and a restore divides it anew. Older and imported steps lack that number. It is known if each of several ranks saved a loader's state of its own. Otherwise the count stays as it is, which is open: such a step does not tell context parallelism, which shares the count, from tensor parallelism, which does not.

**Test.** `test_a_resized_job_goes_on_with_the_run_s_count_of_tokens` in `tests/trainers/test_torchtitan.py`.

**Cost.** A checkpoint has one more entry, which exports leave out. The division may lose less than one token for each rank.

## The verdict of a second reader

**That is not proved.** The count alone does not tell the two apart, but the weights' saved boxes may. Tensor parallelism splits some weights along their second axis, and context parallelism does not. It could be tried to take its size from those boxes, or from the chunks in DCP's metadata at an import.
