"""A store's folder is mistyped, or is not mounted."""

import contextlib

from harness import tensor_of
from hosted import Hosted
from open_bugs import beside_a_control, demand

from shardline.errors import ShardlineError


@beside_a_control("trouble", "none", "mistyped", "unmounted", reason="Nothing tells such a restart from a first run.")
def test_a_restart_does_not_begin_anew_in_a_folder_that_is_not_its_store(tmp_path, trouble):
    with Hosted(tmp_path / "mount/store", tmp_path / "logs") as store, store.launch("run", 1) as job:
        job.commit(1)
    if trouble == "unmounted":
        (tmp_path / "mount").rename(tmp_path / "away")
        (tmp_path / "mount").mkdir()
    path = tmp_path / ("mount/stroe" if trouble == "mistyped" else "mount/store")
    refusal = contextlib.nullcontext() if trouble == "none" else contextlib.suppress(ShardlineError)
    with refusal, Hosted(path, tmp_path / "logs") as store, store.launch("run", 1) as job:
        demand(job.restore_tensor(tensor_of(1))[0] == 1, "the job begins anew")
