# Tests of Lightning's paths

[The new design](../keeping-lightning-s-contract.md) changed what some tests in `tests/trainers/test_lightning.py` asserted. The new cases are in `test_lightning_paths.py` beside it.

| Test or case | It asserted | Now |
|---|---|---|
| `test_the_example_resumes_on_another_world_size` | The folder is empty, which was a bug's cause. | It has just one pointer for each run, to its last step. |
| `test_a_checkpoint_of_only_the_weights_…` | A mark lies beside the file. | The file is alone. |
| `test_no_save_replaces_another_…` | The run has 18 steps, and the folder nothing. | The ten saves under the program's paths are six files, and the run has 8 steps. The checks of the weights are unchanged. |
| Two cases with `not os.path.exists` | A program's save leaves no file. | It leaves one. |
| "a link that is made over a path…" | It made the link where no file was. | It moves the file away first. |
| "to remove a link leaves the step…" | That, for a program's path, which is no step now. | The same for a path of Lightning's own. |
| "fit refuses to resume a run that has only such averages" | `FileNotFoundError`, as after the Tuner. | The run is empty, so `fit` begins it. |
| "an older step does not bring back a path…" | It removed the mark first. | There is none to remove. |
| "a failed save leaves the path to the weights" | That, with a mock for the Checkpointer. | `a_failed_save_leaves_the_file_at_its_path`, with a real failure. |
| "fit does not resume from a save that has failed" | That, by patching a method that is gone. | `fit_does_not_resume_from_a_failed_save`. |
| "an older table may have two spellings" | That, by setting an attribute that is gone. | `the_tables_of_earlier_releases_are_read`, which commits such tables. |
| `test_all_ranks_save_rank_0_s_paths` | The argument of a mock. | `test_only_rank_0_s_paths_count`, whose ranks work in different folders. |

## The verdict of a second reader

No wrong weights pass that failed before. Two promises give way to Lightning's contract. A program's save under its own path is a file, and no longer the run's next step. And `fit` begins a run that has only such saves, where it raised `FileNotFoundError`. The Tuner needs that, but it also means that a job whose only saves are its program's now starts from nothing, and the case demands no warning.

The replacements of the four deleted cases are as strict. The table omits that the two programs no longer clear the paths of their copied strategy, which stands for another job. So those cases no longer show by themselves that another job finds a path. The cases of `test_lightning_paths.py` load through a new trainer.
