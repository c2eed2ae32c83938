"""What a node does with terms and records, whoever sends them."""

import os
from pathlib import Path

import pytest
from leading import TERM, keep, lead
from msgspec.structs import replace
from simulation.disk import Drive, Mount

from shardline.errors import DiskError, RefusedError
from shardline.format.records import SaveId
from shardline.format.store import TERM_SHIFT, RecordCopy, Serials, Term
from shardline.node.disk import Disk
from unit.test_index import Files, add_save

LATER = Term(2, 22)
RUN = RecordCopy("store", "run.run", 1 << TERM_SHIFT, b"", 3, (1, 2), (1, 2), term_id=TERM.id)
STORE = RecordCopy("store", "store", 1 << TERM_SHIFT, b"", term_id=TERM.id)


def caught_up(folder):
    taken = lead(disk := Disk(folder, Files()))
    for each in (RUN, STORE):
        disk.records.keep(taken, each)
    assert disk.records.origin().caught_up_in == TERM
    return disk, taken


def test_it_refuses_older_terms_and_an_equal_one_also_after_a_restart(tmp_path):
    disk, old = caught_up(tmp_path)
    lead(disk, LATER)
    with pytest.raises(RefusedError):
        disk.records.keep(old, replace(RUN, version=RUN.version + 1))
    disk = Disk(tmp_path, Files())
    for term in (TERM, Term(2, 11), Term(2, 33)):
        with pytest.raises(RefusedError, match="another leader"):
            lead(disk, term)
    lead(disk, LATER)


@pytest.mark.parametrize("name", ["shardline-term", "notes/run.run"])
@pytest.mark.parametrize("fate", ["rots", "is removed"])
def test_a_lost_file_costs_the_vote_until_the_store_s_record_comes_again(tmp_path, name, fate):
    disk, old = caught_up(tmp_path)
    if fate == "rots":
        (tmp_path / name).write_bytes(b"rotten")
        Disk(tmp_path, Files()).records.mend(tmp_path / name)
        disk = Disk(tmp_path, Files())
    else:
        (tmp_path / name).unlink()
        disk.records.check_files()
    with pytest.raises(RefusedError, match="lost files"):
        disk.records.keep(old, STORE)
    lead(disk)
    assert disk.records.origin().caught_up_in is Disk(tmp_path, Files()).records.origin().caught_up_in is None
    caught_up(tmp_path)


def test_a_node_without_the_store_s_record_still_shows_whose_records_it_has(tmp_path):
    caught_up(tmp_path)
    (tmp_path / "notes/store").write_bytes(b"rotten")
    origin = Disk(tmp_path, Files()).records.origin()
    assert (origin.caught_up_in, origin.written_in) == (None, TERM)


@pytest.mark.parametrize("goes_on", [False, True], ids=["filled once", "kept full"])
def test_large_and_small_records_take_turns_on_a_full_disk(goes_on):
    drive = Drive()
    taken = lead(disk := Disk(Path("/disk"), Mount(drive)))
    large, smalls = replace(RUN, body=bytes(100_000)), [replace(RUN, key=f"run.small{n}") for n in range(40)]
    for each in (large, *smalls, STORE):
        disk.records.keep(taken, each)
    disk.records.refill_reserve()
    drive.is_full = True
    for turn, small in enumerate(smalls[:4] * 10 if goes_on else smalls, 1):
        for each in (large, small):
            disk.records.keep(taken, replace(each, version=each.version + turn))
            if goes_on:
                drive._size_when_filled = drive.root.room_taken()
    assert disk.records.reserved_bytes > 500_000


def test_rot_is_mended_before_a_restart_meets_it(tmp_path):
    disk, _ = caught_up(tmp_path)
    for path in disk.records.files():
        path.write_bytes(b"rotten")
        disk.records.mend(path)
    assert Disk(tmp_path, Files()).records.origin().caught_up_in == TERM


@pytest.mark.parametrize("looks_meanwhile", [False, True])
def test_a_node_deletes_nothing_of_a_backup_that_is_copied_in_while_it_runs(tmp_path, looks_meanwhile):
    disk, taken = caught_up(tmp_path)
    backup = (tmp_path / "notes/run.run").read_bytes()
    disk.records.keep(
        taken, retired := RecordCopy("store", RUN.key, RUN.version + 1, b"", 3, (2,), (2,), term_id=TERM.id)
    )
    disk.delete_dead(TERM, {"run": retired.serials})
    (tmp_path / "notes/run.run").unlink()
    if looks_meanwhile:
        disk.records.check_files()
    (tmp_path / "notes/run.run").write_bytes(backup)
    os.utime(tmp_path / "notes", (1, 1))
    path = add_save(tmp_path, SaveId("run", 1))
    disk.delete_dead(TERM, {"run": retired.serials})
    assert path.exists()


@pytest.mark.parametrize("sets_times", [True, False])
def test_a_running_node_notices_a_record_that_is_overwritten_in_place(tmp_path, sets_times):
    disk, taken = caught_up(tmp_path)
    backup = (tmp_path / "notes/run.run").read_bytes()
    disk.records.keep(taken, replace(RUN, version=RUN.version + 1))
    (tmp_path / "notes/run.run").write_bytes(backup)
    if sets_times:
        os.utime(tmp_path / "notes", (1, 1))
    assert disk.records.has_gone_back("run")


def test_a_record_deletes_nothing_until_a_majority_has_it(tmp_path):
    (disk, taken), path = caught_up(tmp_path), add_save(tmp_path, SaveId("run", 1))
    disk.records.keep(taken, retiring := replace(RUN, version=RUN.version + 1, live_serials=(2,)))
    disk.sweep()
    (disk := Disk(tmp_path, Files())).sweep()
    assert path.exists()
    disk.delete_dead(TERM, {"run": retiring.serials})
    assert not path.exists()


def test_the_checkpoints_of_a_record_that_is_set_aside_stay_until_its_file_is_removed(tmp_path):
    (disk, _), path = caught_up(tmp_path), add_save(tmp_path, SaveId("run", 2))
    disk.records.set_aside(lead(disk, LATER), RUN.key, RUN.stamp, is_replaced=True)
    (disk := Disk(tmp_path, Files())).delete_dead(LATER, {"run": Serials(9, (), ())})
    assert disk.discard_all() == [SaveId("run", 2)] and path.exists()
    (tmp_path / "aside" / disk.records.all_set_aside()[0].file).unlink()
    disk.records.check_files()
    disk.sweep()
    assert not path.exists()


def test_what_a_forced_recovery_has_skipped_is_not_dead():
    serials = Serials(12, (11,), ((2, 3), (4, 10)))
    assert list(filter(serials.declares_dead, range(1, 14))) == [1, 3, 10]


def test_after_a_forced_recovery_no_term_of_the_former_id_is_taken(tmp_path):
    disk, _ = caught_up(tmp_path)
    lead(disk, Term(7, 77))
    lead(disk, LATER, "store+new", ("store",))
    disk = Disk(tmp_path, Files())
    assert disk.records.origin().caught_up_in is None
    with pytest.raises(RefusedError, match="another store"):
        lead(disk, Term(9, 99))


def test_records_are_stored_on_a_full_disk_though_somebody_takes_all_that_is_freed():
    disk = Disk(Path("/data"), Mount(drive := Drive()))
    for version in range(1, 20):
        drive.capacity = drive.root.room_taken()
        with pytest.raises(DiskError):
            disk.probe()
        keep(disk, newest := replace(RUN, version=version, body=bytes(4000)))
    assert disk.records.of_run("run") == newest
    drive.capacity, spent = None, disk.records.reserved_bytes
    disk.sweep()
    assert disk.records.reserved_bytes > spent
