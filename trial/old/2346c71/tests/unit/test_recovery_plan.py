"""Plans of `shardline recover` for states of the nodes that are too rare to script."""

import msgspec

from shardline.coordinator.nodes.admission import Admission
from shardline.coordinator.records import recovery
from shardline.format.records import STORE_KEY, TERM_SHIFT, Quorum, RecordCopy, Run, Store, Term


def test_a_node_whose_run_record_is_a_term_ahead_of_its_store_record_makes_no_plan_alone() -> None:
    first, second = Term(1, 77), Term(2, 37)
    store_body, run_body = map(msgspec.msgpack.encode, (Store({"node0": "server0:7100"}), Run("main")))
    store = RecordCopy("id", STORE_KEY, 1 << TERM_SHIFT, store_body, term_id=first.id, lineage=(first,))
    run = RecordCopy("id", "run.main", 2 << TERM_SHIFT, run_body, term_id=second.id)
    node = recovery.RecordHolder("node0", "server0:7100", {STORE_KEY: store, run.key: run})
    plan = recovery.plan({run.key: run}, [node], is_catalog_foreign=True, force=False)
    assert (plan.store, plan.changes, plan.believed) == (None, [], [])


def test_a_node_keeps_the_record_of_a_lost_term_if_it_names_a_witness_that_the_catalog_lacks() -> None:
    """That witness may hold a commit, and nothing else would make the leader wait for it."""
    body = msgspec.msgpack.encode(Store(quorum=Quorum({"old": "server0", "new": "server1"}, 2, 1)))
    store = RecordCopy("id", STORE_KEY, 2 << TERM_SHIFT, body, term_id=37)
    admission = Admission()
    admission.lineage, admission.nodes = (Term(1, 77),), ["old"]
    assert not admission.can_spare([store])
    admission.nodes = ["old", "new"]
    assert admission.can_spare([store])
