# Tests that expected an agent to guess

A part is now [deleted only on proof](../only-on-proof.md).

| Test | What became of it |
|---|---|
| `test_foreign_files_are_never_committed` | For another release's files it demanded empty folders, which was the bug. It now demands that exactly those files are left. They must still never be committed. |
| `test_only_what_other_agents_have_left_goes_and_only_after_a_week` | It aged the folders by their dates alone. It now gives each part a tally of the same age too, and asserts the same. |
| Two cases of `test_memory_folders.py` | They made the folder unusable by letting its group write, which the agent now mends. They let everybody write instead, and assert the same. |
| `test_an_unfinished_part_goes_and_one_that_this_release_cannot_read_stays` | It now says that the folder is on a local file system, and asserts the same. |
