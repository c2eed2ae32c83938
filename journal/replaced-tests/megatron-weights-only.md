# A load of only Megatron's weights

`test_a_load_of_only_the_weights_says_how_to_keep_them` asserted a warning that told the program to call `reload_model_params()`. It made that call, and compared the losses within 5%.

That warning stood for [the bug](../bugs/first-step-undoes-restored-weights.md). `test_a_load_of_only_the_weights_lasts` keeps the comparison and its bound. It also requires equal losses with and without the call, for both kinds of optimizer.

## The verdict of a second reader

It is stricter, and no broken promise passes it that failed before. Two changes were not mentioned. `megatron_on_cpu.py` no longer gives each parameter its own step counter, so the adapter must, which is stricter. `megatron_rank.py` no longer passes `is_loading` when it leaves the optimizer out, which changes no assertion.
