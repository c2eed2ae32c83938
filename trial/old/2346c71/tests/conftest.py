import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster
from hypothesis import HealthCheck, settings
from tiers import SLOWEST_FIRST, is_quick, position

settings.register_profile("shardline", deadline=None, suppress_health_check=list(HealthCheck), database=None)
settings.load_profile("shardline")

collect_ignore = ["trainers"]  # They run only when the folder is named, as `make test-trainers` does.


@pytest.hookimpl(tryfirst=True)  # The marker must be there before `-m` looks for it.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: position(item.nodeid, SLOWEST_FIRST))
    for item in items:
        if is_quick(item.nodeid):
            item.add_marker(pytest.mark.quick)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("store")) as cluster:
        yield cluster


@pytest.fixture
def healthy(shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    """A store that tests share, and so must not harm. Each has its own run."""
    for name, value in shared_cluster.env.items():
        monkeypatch.setenv(name, value)
    return shared_cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A store of the test's own, to do damage to."""
    with Cluster(tmp_path) as own:
        yield own


@pytest.fixture
def small_disks(tmp_path: Path) -> Iterator[Cluster]:
    """A store whose six nodes have 30 MiB each."""
    mounted = []
    try:
        for number in range(6):
            (folder := tmp_path / f"node-{number}").mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m", "tmpfs", folder]).returncode:
                pytest.skip("mounting a small disk needs root")
            mounted.append(folder)
        with Cluster(tmp_path) as cluster:
            yield cluster
    finally:
        for folder in mounted:
            subprocess.run(["umount", "--lazy", folder], check=True)
