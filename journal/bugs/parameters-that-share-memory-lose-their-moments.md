# Two parameters that shared memory were saved with only one's moments

**How it showed.** A tester of the clients tied weights with `head.weight = nn.Parameter(embed.weight)`. The checkpoint had only one of the two parameters' moments, and the restore gave those to both.

**Cause.** A parameter's names were found by its memory, so both had the same first name, and the second one's state replaced the first's.

**Fix.** Where different parameters of an optimizer share memory, each gets only the names under which a module of the state has that very parameter. One with no such name, as beside a model's `state_dict()`, goes by its position.

**Test.** `test_parameters_that_share_memory_keep_their_own_moments` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** Nothing brings back the moments that an earlier checkpoint lacks. Both parameters still get the one state that it has.
