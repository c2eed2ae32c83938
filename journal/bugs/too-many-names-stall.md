# A state with too many names waited out every deadline

**How it showed.** With a layout over 32 MiB, every save waited for `save_deadline`, and neither its reason nor any log said why (`too_many_names_stall`). The review of 9c4015d found it.

**Cause.** The leader hangs up on a request of that size. The agent took that for an outage, and sent it again.

**Fix.** The agent checks the size of a part's layout and fingerprints as it packs it, and fails it at once as the program's fault, with the remedy. Large layouts go to the leader one in each status, so that several which each fit cannot be too large together.

**Test.** `test_a_state_with_too_many_names_for_the_leader_fails_at_once_and_says_so` in `tests/integration/save/test_agent_process.py`.

**Cost.** The limit is 31 MiB, which leaves room for the rest of a status. A further large layout costs a round trip.
