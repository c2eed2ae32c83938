from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster
from hypothesis import HealthCheck, settings

settings.register_profile("shardline", deadline=None, suppress_health_check=list(HealthCheck), database=None)
settings.load_profile("shardline")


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
