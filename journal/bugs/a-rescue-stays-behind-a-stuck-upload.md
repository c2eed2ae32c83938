# A rescue stayed behind an upload that had never begun

> **Replaced in part.** A restore now [ends no commit](../reads-end-no-work.md) unless it rewinds.

Two scripted cases found it, in `test_late_commits.py` and `test_lasting_causes.py` of `tests/simulation/cases`. It came with [the fix for frequent restores](restores-defeat-a-notice.md), so no release has it.

**How it showed.** A timer's upload was stuck before its first byte, and a reader then asked for a rescue. The job's next restore used to close that upload, so that the newest snapshot was committed at once. It now left it open, and nothing was committed.

**Fix.** A restore again closes a timer's upload of which no host has reported a byte. The next one is opened on request, so no later restore closes it.

**Cost.** A requested commit can begin anew once, and lose what was sent since the hosts' last calls.
