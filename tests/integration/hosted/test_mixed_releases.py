"""This release meets a run whose newest record an earlier one has written."""

from pathlib import Path

import msgspec
import pytest
from harness import PATIENCE, tensor_of

from shardline import Admin
from shardline.admin.transfer.exporting import exporting
from shardline.errors import VersionError
from shardline.format.run_log import pack_entry
from shardline.hosting.visiting import refusal_by_older_job
from shardline.rpc.auth import handshake
from shardline.runtime.tasks import run_on_new_loop


def age(folder):
    entry = msgspec.structs.replace(folder.entry("run"), format=6)
    (draft := Path(folder.store, "run/draft")).write_bytes(pack_entry(entry))
    draft.replace(draft.parent / f"records/{entry.origin}-{entry.number:08d}")
    return folder.entry("run")


def test_verbs_that_only_read_leave_its_format(folder, tmp_path):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
    folder.stop_agents()
    entry, admin = age(folder), Admin(folder.store)
    assert not admin.verify("run").damaged
    admin.copy("run", to=tmp_path / "copy")
    with exporting(str(folder.store), "run", None, PATIENCE, lambda *_: None) as exporter:
        assert exporter.step == 1
    assert folder.entry("run") == entry
    admin.keep("run", 1)
    assert folder.entry("run").format > 6


@pytest.mark.parametrize("then", ["it keeps the step", "a job goes on"])
def test_so_does_a_reader_of_one_rank(folder, then):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
    folder.stop_agents()
    entry = age(folder)
    with folder.launch("run", 1, hosts=1, read_only=True) as reader:
        for _ in range(2):
            step, tensor = reader.restore_tensor(tensor_of(1))
            assert step == 1 and (tensor == tensor_of(1)).all()
        assert folder.entry("run") == entry
        if then == "it keeps the step":
            reader.each(lambda ckpt: ckpt.keep(1))
            assert folder.entry("run").run.kept_steps == [1]
        else:
            with folder.launch("run", 1, hosts=1, site="other") as job:
                job.restore_tensor(tensor_of(1))
                job.commit(2)
                assert reader.restore_tensor(tensor_of(2))[0] == 2


def test_a_verb_changes_nothing_under_that_release_s_job(folder, monkeypatch):
    with folder.launch("run", 1, hosts=1) as job, monkeypatch.context() as patch:
        job.commit(1)
        entry = folder.entry("run")
        patch.setattr("shardline.hosting.visiting.RECORD_FORMAT", entry.format + 1)
        assert run_on_new_loop(refusal_by_older_job(entry, passes_silence=True)) is None
        patch.setattr(handshake, "PROTOCOL_VERSION", handshake.PROTOCOL_VERSION + 1)
        patch.setattr("shardline.hosting.visiting._HAIL_SECONDS", PATIENCE)
        with pytest.raises(VersionError, match="earlier release"):
            Admin(folder.store).keep("run", 1)
        assert not Admin(folder.store).verify("run").damaged
        run = folder.entry("run").run
        assert not run.kept_steps and run.next_epoch == entry.run.next_epoch
