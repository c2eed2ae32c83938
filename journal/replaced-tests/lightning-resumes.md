# Tests that resumed Lightning from a program's own save

`fit` now [resumes only from what Lightning saved, or from a save to `"shardline"`](../numbering-lightning-s-saves.md). Five cases of `test_another_job_finds_what_a_path_stands_for`, and
`test_no_save_replaces_another_and_fit_resumes_from_the_last_trained_weights`, saved the step to resume from under an arbitrary path. They now save it under one of those names, and compare the same weights and steps.
New cases check that a save under an arbitrary path is passed over, or refused if the run has no other.

## The second reader's verdict

Accepted. Each case compares the same weights and steps as before, and the three new ones check what the new rule adds. One of the five, `a resume learns what has been saved since the last load`, gained a save and kept its assertion.

## Since the strategy moved into the package

A second reader has yet to check these.

- `test_averages_and_links_resume_and_an_optimizer_that_has_grown_is_refused` required a refusal after `BaseFinetuning`. That job resumes now, so the test requires the weights of an unbroken run, bit for bit.
- The other tests assert what they did. Their programs now open the Checkpointer that the example used to open, ask the store whether the run is new, and give the model real batches.
