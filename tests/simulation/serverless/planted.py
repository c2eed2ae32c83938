"""A breach of each rule for a run's numbered records. simulation/planted.py hunts them like its own bugs."""

from history.planted import Bug

_LOG, _RECORDS = "catalog/run_log.py", "coordinator/run/records.py"
_COORDINATOR, _ROLL_CALL = "coordinator/run/coordinator.py", "coordinator/run/roll_call.py"

BUGS = {
    # Which record is the newest.
    "writer-believes-its-stray": Bug(
        "a stray is reported",
        _LOG,
        {"return found == ids[-1] and": "return await self._has_ancestor(entry, entry.number) and"},
    ),
    "reader-believes-a-stray": Bug("a stray is believed", _LOG, {" and entry.number in _spared(listed.numbers)": ""}),
    "newest-record-compacted": Bug("wrong deletion", _LOG, {"in listed.numbers[:-count]]": "in listed.numbers]"}),
    "one-origin-for-all": Bug("id|removal|fork|deletion", _LOG, {"clock.random().randrange(1, _ORIGINS)": "1"}),
    # A change is decided on the record just before its own.
    "loser-keeps-its-draft": Bug(
        "fork",
        _RECORDS,
        {
            "import math\n": "import math, msgspec\n",
            "is_ours, newest = await self._log.append(before, draft)": (
                "is_ours, newest = await self._log.append(before, draft)\n"
                "            if before.origin and not is_ours:\n"
                "                before = msgspec.structs.replace(before, number=newest.number)\n"
                "                is_ours, newest = await self._log.append(before, draft)"
            ),
        },
        elsewhere={_LOG: {" and id_in(data) in (None, _id_at(entry, number))": ""}},
    ),
    "answer-from-an-old-record": Bug("an old record", _RECORDS, {"await self._look_with_others()": "pass"}),
    "refusal-from-an-old-record": Bug("has no step", _RECORDS, {"if await self._is_newest(before):": "if True:"}),
    "leader-goes-on-in-doubt": Bug(
        "final outcome|replacing the leader", _RECORDS, {"self._error = error\n": "raise\n", "self.end(error)": "raise"}
    ),
    "deposed-leader-goes-on": Bug("deposed", _RECORDS, {"self.is_leader and newest.leader != self.id": "False"}),
    # Storage that is put back.
    "fork-unnoticed": Bug("put back", _LOG, {" or has_forked)": ")"}),
    "orphan-believed": Bug("DID NOT RAISE", _LOG, {"number == entry.began or": "True or"}),
    "sweep-from-memory": Bug(
        "wrong deletion", "tiers/objects/sweeper.py", {"if (await self._look(run)).serials.": "if self._serials[run]."}
    ),
    # Readers beside the leader.
    "guest-pins-nothing": Bug(
        "reported too soon", _COORDINATOR, {"RunLog(objects, run) if may_write": "RunLog(objects, run) if False"}
    ),
    "pin-deposes-the-leader": Bug(
        "lost its leader", _RECORDS, {"newest.leader != self.id": "not is_ours and newest.guests"}
    ),
    "roll-call-unanswered": Bug(
        "reader out of reach", _RECORDS, {"draft.guests.values()} - {self.id}": "draft.guests.values()}"}
    ),
    "dead-guest-keeps-its-pin": Bug("dead reader", _ROLL_CALL, {"if guest in silent_in(entry, GONE):": "if False:"}),
    "garbage-stays": Bug("resumes", _COORDINATOR, {"        await self._keeper.delete_dead(dead)\n": ""}),
}
CASES = {
    "dead-guest-keeps-its-pin": "test_numbered_records.py::test_a_dead_readers_pin_ends",
    "writer-believes-its-stray": "test_numbered_records.py::test_a_writer_that_pauses_does_not_believe_its_stray",
    "fork-unnoticed": "test_backups.py::test_a_writer_notices_another_history_of_the_same_length",
    "orphan-believed": "test_backups.py::test_no_reader_believes_an_orphan",
    "sweep-from-memory": "test_backups.py::test_an_agent_that_wakes_spares_a_newer_job_s_saves",
    "reader-believes-a-stray": "test_numbered_records.py::test_a_reader_passes_over_a_stray_in_the_place_of_its_record",
    "answer-from-an-old-record": "test_numbered_records.py::test_a_coordinator_answers_from_the_newest_record",
    "refusal-from-an-old-record": "test_numbered_records.py::test_a_refusal_is_of_the_newest_record",
    "leader-goes-on-in-doubt": "test_numbered_records.py::test_a_commit_whose_answers_are_lost_is_not_called_failed",
    "deposed-leader-goes-on": "test_numbered_records.py::test_a_leader_that_wakes_after_its_successor_changes_nothing",
    "pin-deposes-the-leader": "test_numbered_records.py::test_a_reader_out_of_reach_keeps_its_step_and_deposes_nobody",
}
"""Random seeds seldom or never meet these."""
