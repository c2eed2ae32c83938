# Six spellings of a folder, and one term

`test_one_folder_is_one_store_however_it_is_written` commits through six launches in turn, and asserts that one coordinator served them all. It failed once in CI with a second term.

The agent's log of that run shows the cause. A hosted coordinator looks once a second whether any launch follows it, and stops if none does. One look fell between the fourth launch and the fifth. That is intended, so the test was wrong.

A read-only launch now stays open from the first commit on. The assertions are unchanged. With a pause of 1.3 s after each launch, the old test ends in term 6 and the new one in term 1.

**Second reader: accepted.** The reader joins while the first launch is still open, so the coordinator is never without a follower. It does not hide a wrong spelling: with `abspath` in place of `realpath`, the new test fails.
