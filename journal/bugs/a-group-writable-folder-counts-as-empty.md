# A folder that a group may write counts as empty

An independent tester found it on real processes.

**How it shows.** A kubelet applies `fsGroup` to the local disk. The restart loses the held step, and nothing is written there again. With a spill folder, no agent starts.

**Cause.** Only a folder of the user's alone was listed.

**Fix.** The user's own folder is made private again. The owner of each file is checked as it is opened.

**Cost.** None.

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
