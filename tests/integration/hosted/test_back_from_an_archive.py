"""A job has saved in the archive while the first store, which had got further, was away."""

import pytest
from harness import tensor_of
from hosted import Hosted

from shardline import Admin
from shardline.errors import InvalidInputError


@pytest.mark.parametrize("remedy", ["shardline rewind", "copy to a new store"])
def test_each_remedy_that_the_refusal_names_reopens_the_archive(folder, tmp_path, remedy):
    def resume(store, restored, step, **options):
        with store.launch("run", 1, hosts=1, **options) as job:
            assert job.restore_tensor(tensor_of(restored))[0] == restored
            job.commit(step)

    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        job.commit(10)
    resume(folder, 10, 30)
    with Hosted(archive, tmp_path / "logs") as second, Hosted(tmp_path / "new", tmp_path / "logs") as new:
        resume(second, 10, 20)
        Admin(archive).copy("run", to=folder.store)
        with pytest.raises(InvalidInputError, match=remedy):
            folder.launch("run", 1, hosts=1, archive=archive)
        if rewinds := remedy == "shardline rewind":
            Admin(folder.store).rewind("run", 20)
        else:
            Admin(archive).copy("run", to=new.store)
        resume(folder if rewinds else new, 20, 40, archive=archive)
        assert second.steps("run") == [10, 20, 40]
