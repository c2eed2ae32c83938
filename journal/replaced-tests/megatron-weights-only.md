# A load of only Megatron's weights

`test_a_load_of_only_the_weights_says_how_to_keep_them` asserted a warning that told the program to call `reload_model_params()`. It made that call, and compared the losses within 5%.

That warning stood for [the bug](../bugs/first-step-undoes-restored-weights.md). `test_a_load_of_only_the_weights_lasts` keeps the comparison and its bound. It also requires equal losses with and without the call, for both kinds of optimizer.
