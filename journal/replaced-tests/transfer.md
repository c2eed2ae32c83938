# Tests that changed with Lightning's numbering, and with import and export

| Test | What became of it |
|---|---|
| `test_the_example_resumes_on_another_world_size` and `test_a_checkpoint_of_only_the_weights_goes_to_its_path_and_replaces_no_step` | They expect the steps 1 and 2 where they expected each `global_step`. The losses are checked as before. |
| `test_a_save_after_a_write_through_data_replaces_no_step`, which was expected to fail | It is a case of `test_another_job_finds_what_a_path_stands_for`, and also checks the second path and the resume. |
| The cases of that test | They run in one process, each in a run and a folder of its own, with the same assertions. |
| `test_an_async_save_that_python_waits_for_at_exit_reaches_a_store_that_has_a_host_name` | It is the case `async_save` in `test_saves_at_exit.py`, where the host also has no agent yet. |
| `test_a_tensor_of_an_unknown_type_can_be_excluded` | Its unknown type is now `F6_E2M3`, since `F4` is imported. |
| `test_the_core_checkpointer_gets_pytorch_s_plain_values_back_from_an_import` | It expects the exported step, 1, where it expected 0. |

## The second reader's verdict

Accepted. Each replacement is as strict. The one process for Lightning's cases must print each case's name and its success in order, so a case that raises or is left out fails the test.
The case `async_save` asserts the committed step, as before, and `make test-pythons` runs it on the release that had lost it.
