# Tests that changed with the support of older releases of torch

| Test | What became of it |
|---|---|
| `test_the_backend_refuses_a_torch_that_is_too_old` | The bound is 2.6 where it was 2.13. `test_a_refused_save_leaves_no_cached_plan_that_lacks_a_new_entry` guards what the old bound guarded, and runs on every release that has the cache. |
| `test_a_model_is_saved_and_restored_without_them` | It passes over a private name that the release lacks already. |
| `test_a_cast_to_float8_saturates_as_in_torch` | It also checks the values themselves, and compares with torch only from 2.13 on. |
| `test_a_tensor_that_says_where_its_shards_lie_is_believed` | Under 2.14, where DCP places such a tensor correctly, it checks the bytes in place of the refusal. |
| Tests of hostile pickles and extra state | They leave out `no_dist=True`, which 2.6 lacks. They have no process group, so DCP does the same. |
| Those with `needs_torch` or `has_torch` | Under an older torch they are skipped, or leave out what that lacks. |

**Can a history that breaks a promise pass the new checks and fail the old ones?** No. Under torch 2.13 each test does and asserts what it did, apart from the bound itself.
