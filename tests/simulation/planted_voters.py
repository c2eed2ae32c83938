"""A breach of each rule for the voters. planted.py hunts them like its own bugs."""

from history.planted import Bug

_FENCE, _MAJORITY = "coordinator/voters/fence.py", "coordinator/voters/majority.py"

BUGS = {
    # One voter in each domain, and a list that changes by one name at a time.
    "every-node-votes": Bug("unsafe voters", _MAJORITY, {"if domain not in seated:": "if True:"}),
    "dead-domain-loses-its-seat": Bug(
        "unsafe voters", _MAJORITY, {"name in failed and domain in successors": "name in failed"}
    ),
    "seat-moves-in-one-step": Bug(
        "unsafe voters",
        _MAJORITY,
        {"in store.voters if each != name": "in [*store.voters, successors.get(domain, name)] if each != name"},
    ),
    "empty-voter-counts": Bug(
        "deaf leader", _FENCE, {"return self._is_majority(caught_up) or": "return self._is_majority(answering) or"}
    ),
    "empty-voter-refilled-unconfirmed": Bug(
        "assert True == False",
        "coordinator/voters/replicas.py",
        {"if not (replica.may_catch_up or replica.origin.caught_up_in):": "if False:"},
    ),
    # A term begins on a majority, with all that it knows.
    "term-begins-without-a-roll-call": Bug(
        r"'coordinator1'\] == \[\]",
        "coordinator/voters/opening.py",
        {"await voters.call_roll(counted, suffice) and ": ""},
    ),
    "voter-takes-an-equal-term": Bug(
        "broken promise", "node/records.py", {"lead.term.number <= term.number": "lead.term.number < term.number"}
    ),
    "two-voters-are-enough": Bug("deaf leader", _MAJORITY, {"return count // 2 + 1": "return min(count // 2 + 1, 2)"}),
    "voter-takes-any-term": Bug(
        "broken promise", "node/records.py", {"lead.term != term and lead.term.number <= term.number": "False"}
    ),
    "catalog-always-believed": Bug(
        "lost change", "coordinator/records/lineage.py", {"if not knows(ours, key, stamp)}": "if False}"}
    ),
    "set-aside-checkpoints-deleted": Bug(
        r"assert 2 in", "node/records.py", {"return any(each.run == save.run and": "return any(False and"}
    ),
    # Nothing is reported, deleted or given as the latest without a majority.
    "no-majority-awaited": Bug(
        "reported too soon", _FENCE, {"await self._registry.changed.until(is_durable, None)": "pass"}
    ),
    "pins-need-no-majority": Bug(
        "reported too soon",
        _FENCE,
        {
            "await self._registry.changed.until(is_durable, None)": (
                "is_pin = b'asked_step' in record_copy.body; "
                "is_pin &= record_copy.live_serials == record_copy.committed_serials; "
                "await self._registry.changed.until(is_durable, 0 if is_pin else None)"
            )
        },
    ),
    "deleted-before-stored": Bug(
        "wrong deletion",
        "coordinator/records/store.py",
        {
            "await self.fence.make_durable(record_copy)": (
                "await self.delete_dead([record_copy] * (record_copy.key != STORE_KEY)); "
                "await self.fence.make_durable(record_copy)"
            )
        },
    ),
    "latest-without-a-roll-call": Bug(
        "unconfirmed answer", "coordinator/handlers.py", {"await self._records.fence.confirm()": "pass"}
    ),
    "no-room-for-records": Bug("full disks: restore", "node/reserve.py", {"or not self.size:": "or True:"}),
    # Recovery.
    "recover-fences-a-bare-majority": Bug(
        "deaf leader|DID NOT RAISE",
        _MAJORITY,
        {"count - majority_of(count) + 2": "max(count - majority_of(count) + 1, 1)"},
    ),
    "force-keeps-the-identity": Bug(
        "unsafe voters", "coordinator/voters/recovering.py", {"store_id = lineage.new_store_id(store_id)": "pass"}
    ),
    "force-reuses-save-ids": Bug(
        "id was used again", "coordinator/voters/recovering.py", {"self._registry.term.number << TERM_SHIFT": "1"}
    ),
    # Without a majority, `status` says whom the store lacks.
    "status-hides-the-lack": Bug(
        "status does not name", _FENCE, {"return None if self.has_majority() else": "return None if True else"}
    ),
}
AFTERMATHS = {"no-room-for-records": "full disks"}
CASES = {
    "catalog-always-believed": "test_old_catalogs.py::test_a_rollback_does_not_undo_a_removal_that_was_confirmed",
    "force-keeps-the-identity": "test_forced_recovery.py::test_nodes_that_were_given_up_keep_their_later_commits",
    "every-node-votes": "test_majorities.py::test_a_seat_moves_to_another_node_of_its_domain",
    "seat-moves-in-one-step": "test_majorities.py::test_a_seat_moves_to_another_node_of_its_domain",
    "empty-voter-refilled-unconfirmed": (
        "test_majorities.py::test_an_emptied_voter_counts_only_once_a_majority_without_it_has_let_it_catch_up"
    ),
    "term-begins-without-a-roll-call": (
        "test_rival_leaders.py::test_a_term_that_a_voter_took_before_it_lost_its_disk_does_not_count"
    ),
    "voter-takes-an-equal-term": "test_majorities.py::test_a_term_that_arrives_late_does_not_replace_a_later_one",
    "voter-takes-any-term": "test_majorities.py::test_a_term_that_arrives_late_does_not_replace_a_later_one",
    "set-aside-checkpoints-deleted": "test_old_catalogs.py::test_a_late_node_s_unknown_commit_is_set_aside",
    "recover-fences-a-bare-majority": "test_recovery.py::test_it_hears_two_voters_of_every_majority",
    "force-reuses-save-ids": "test_forced_recovery.py::test_nodes_that_were_given_up_keep_their_later_commits",
    "status-hides-the-lack": "test_majorities.py::test_a_bare_majority_serves_and_one_voter_fewer_waits",
}
"""Random seeds take minutes to come to these, or never do, so a scripted case must catch them."""
