"""Which records have led to the catalog's, and which a recovery takes."""

from msgspec.msgpack import encode

from shardline.coordinator.records import lineage, recovery
from shardline.format import migration
from shardline.format.records import Checkpoint, Run
from shardline.format.segments import Segment
from shardline.format.store import TERM_SHIFT, RecordCopy, Stamp, Store, Term
from shardline.protocol.operator_api import Deletion

FIRST, SECOND, THIRD, CLONE = Term(1, 11), Term(2, 22), Term(3, 33), Term(2, 99)


def stamp(term, count=0):
    return Stamp((term.number << TERM_SHIFT) + count, term.id)


def run(steps, *stamps):
    """The stamps are its last in each term. A step has the same serial in every history."""
    saved = [Checkpoint(step, step, 1, 1, 1, (Segment(step, 1, 1, 1),)) for step in steps]
    *earlier, own = stamps
    follows = (0, *(each.version for each in earlier))
    body = encode(Run("run", checkpoints=saved))
    return RecordCopy("id", "run.run", own.version, body, term_id=own.term_id, follows=follows)


def held(terms, run_copy, voters="abc", host="here"):
    body = encode(Store({name: f"{host}:{name}" for name in voters}, voters=list(voters)))
    store = RecordCopy("id", "store", stamp(terms[-1]).version, body, term_id=terms[-1].id, lineage=tuple(terms))
    return {"store": store, "run.run": run_copy}


def steps_of(plan):
    return [each.step for each in migration.run_in(plan.newest["run.run"]).checkpoints]


OLD = run([1, 2], stamp(FIRST, 5))


def test_a_write_that_a_later_term_began_without_stays_unknown_under_its_higher_versions():
    ours = held([FIRST, SECOND, THIRD], run([1], stamp(FIRST, 5), stamp(THIRD, 2)))
    known = stamp(FIRST, 4), stamp(FIRST, 5), stamp(THIRD, 0), stamp(THIRD, 2)
    unknown = stamp(FIRST, 6), stamp(SECOND), stamp(THIRD, 3), stamp(Term(3, 99), 2), stamp(Term(1, 99), 1)
    assert all(lineage.knows(ours, "run.run", each) for each in known)
    assert not any(lineage.knows(ours, "run.run", each) for each in unknown)
    assert not lineage.knows(ours, "run.other", stamp(FIRST))


def test_a_disk_from_before_all_that_is_remembered_is_not_taken_for_a_clone_s():
    terms, record_copy = (), None
    for number in range(1, lineage.TERMS_MAX + 10):
        terms = lineage.extend(terms, term := Term(number, 7))
        follows = lineage.following(record_copy, term)
        record_copy = RecordCopy("id", "store", stamp(term).version, b"", term_id=7, follows=follows, lineage=terms)
    assert len(terms) == lineage.TERMS_MAX and len(follows) < 20
    verdicts = [
        lineage.knows({"store": record_copy}, "store", stamp(Term(*each))) for each in ((2, 7), (500, 7), (500, 8))
    ]
    assert verdicts == [True, True, False]


def test_one_holder_is_enough_for_the_newest_write():
    new = held([FIRST], run([2, 3], stamp(FIRST, 7)))
    plan = recovery.plan({}, {"a": held([FIRST], OLD), "b": new, "c": held([FIRST], OLD)}, force=False)
    assert (steps_of(plan), plan.deletions) == ([2, 3], [])
    assert [each.deletions for each in plan.retirements] == [[Deletion("run", 1)]]  # unless step 3 can be read


def test_a_higher_version_that_the_newest_term_began_without_does_not_come_back():
    late = held([FIRST], run([2], stamp(FIRST, 6)))
    plan = recovery.plan({}, {"a": late, "b": held([FIRST, SECOND], OLD), "c": held([FIRST, SECOND], OLD)}, False)
    assert (steps_of(plan), plan.deletions) == ([1, 2], [])


def test_what_a_term_that_only_one_node_knows_has_retired_needs_consent():
    old, new = held([FIRST], OLD), held([FIRST, SECOND], run([2, 3], stamp(FIRST, 5), stamp(SECOND)))
    assert recovery.plan(old, {"a": old, "b": new, "c": old}, False).deletions == [Deletion("run", 1)]
    assert recovery.plan(old, {"a": new, "b": new, "c": old}, False).deletions == []


def test_a_term_that_a_recovery_quorum_lacks_is_left_out():
    holders = dict.fromkeys("abcd", held([FIRST], OLD, "abcde"))
    clone = held([FIRST, CLONE], run([9], stamp(FIRST, 5), stamp(CLONE)), "abcde")
    plan = recovery.plan({}, holders | {"e": clone}, force=False)
    assert (steps_of(plan), plan.left_out, plan.deletions) == ([1, 2], ["e"], [])
    plan = recovery.plan(clone, holders, force=False)
    assert (steps_of(plan), plan.deletions) == ([1, 2], [Deletion("run", 9)])


def test_so_is_one_that_lacks_what_a_majority_has():
    clone = held([FIRST, CLONE], run([9], stamp(FIRST, 2), stamp(CLONE)))
    plan = recovery.plan({}, {"a": held([FIRST], OLD), "b": held([FIRST], OLD), "c": clone}, force=False)
    assert (steps_of(plan), plan.left_out) == ([1, 2], ["c"])


def test_force_gives_a_tie_to_the_catalog_and_names_what_the_other_history_loses():
    clone = held([FIRST, CLONE], run([9], stamp(FIRST, 5), stamp(CLONE)))
    plan = recovery.plan(held([FIRST, SECOND], OLD), {"b": clone}, force=True)
    assert (plan.left_out, plan.changes, plan.deletions) == (["b"], [], [Deletion("run", 9)])


def test_a_term_that_ran_at_other_addresses_is_not_heard_unless_the_whole_store_has_moved():
    ours, clone = held([FIRST], OLD), held([FIRST, CLONE], OLD, host="there")
    addresses = {name: f"here:{name}" for name in "abc"}
    assert recovery.from_elsewhere({}, {"a": ours, "b": ours, "c": clone}, addresses) == ["c"]
    assert recovery.from_elsewhere({}, dict.fromkeys("abc", clone), addresses) == []


def test_an_upgraded_store_gets_a_voter_in_each_domain_and_must_first_hear_its_witnesses():
    witnesses = {f"{domain}{disk}": domain for domain in "abcdef" for disk in (1, 2)}
    body = {"nodes": {"dead": "", **witnesses}, "quorum": {"witnesses": witnesses, "needed": 2, "silent_max": 1}}
    old = RecordCopy("id", "store", 1, encode(body), format=5)
    assert migration.store_in(old).voters == [f"{domain}1" for domain in "abcdef"]
    assert migration.awaited_witnesses(old, witnesses.keys() - {"a1", "a2"}) == []
    assert migration.awaited_witnesses(old, witnesses.keys() - {"a2", "b2"}) == ["a2", "b2"]  # a commit needed no more
    oldest = RecordCopy("id", "store", 1, encode({"nodes": dict.fromkeys("abc", "")}), format=1)
    assert migration.store_in(oldest).voters == ["a", "b", "c"]


def test_a_latest_step_that_a_backup_has_too_excuses_no_deletion():
    backup = dict.fromkeys("abc", held([FIRST], OLD))
    (removed,) = recovery.plan(held([FIRST], run([2], stamp(FIRST, 7))), backup, False).retirements
    assert (removed.latest, removed.deletions) == (None, [Deletion("run", 1)])
    (retired,) = recovery.plan(held([FIRST], run([2, 3], stamp(FIRST, 7))), backup, False).retirements
    assert retired.latest.step == 3
