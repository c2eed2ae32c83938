"""What `close` says of the last snapshot."""

from shardline.format.records import Attempt, SaveOutcome
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import CommitFailure
from unit.test_flights import Rank

FIRST = Attempt(1, 0, 0, True)
FAILED_TRY = api.LaunchNews(commit_failure=CommitFailure(1, SaveOutcome(FIRST, "failed", "Too few nodes answer.")))


def test_close_waits_through_a_failed_try() -> None:
    protocol = Rank(["held"]).protocol
    assert (closing := protocol.begin_closing())
    protocol.hear(FAILED_TRY, 0)
    assert not closing._until_over(0)
    protocol.hear(api.LaunchNews(SaveOutcome(FIRST, "committed"), FAILED_TRY.commit_failure), 0)
    assert protocol.close() is None


def test_at_its_deadline_close_says_that_the_step_may_yet_commit_and_why_it_has_not() -> None:
    protocol = Rank(["held"]).protocol
    protocol.begin_closing()
    protocol.hear(FAILED_TRY, 0)
    assert "may or may not commit. The last try failed: Too few nodes answer." in str(protocol.close())


def test_close_raises_for_a_last_snapshot_that_was_skipped_unnoticed() -> None:
    rank = Rank(["held", "held", "held"])
    assert rank.begin(4, is_snapshot=True) is None
    rank.protocol.begin_closing()
    rank.protocol.hear(api.LaunchNews(SaveOutcome(Attempt(3, 0, 0, True), "committed")), 0)
    assert "of step 4, did not commit (skipped)" in str(rank.protocol.close())
