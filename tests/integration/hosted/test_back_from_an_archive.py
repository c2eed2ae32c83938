"""A job has saved in the archive while the first store, which had got further, was away."""

from harness import tensor_of
from hosted import Hosted


def test_the_archive_keeps_that_work_and_says_so(folder, tmp_path, caplog):
    def resume(store, restored, step, **options):
        with store.launch("run", 1, hosts=1, **options) as job:
            assert job.restore_tensor(tensor_of(restored))[0] == restored
            job.commit(step)

    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        job.commit(10)
    resume(folder, 10, 30)
    with Hosted(archive, tmp_path / "logs") as second:
        resume(second, 10, 20)
        for step in 40, 50, 60, 70:
            resume(folder, step - 10, step, archive=archive)
        assert second.steps("run") == [10, 20, 50, 60, 70]
        second.assert_restores("run", 20, named=True)
    assert caplog.text.count("keeps more than retention would") == 1
