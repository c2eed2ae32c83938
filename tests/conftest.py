import gc
import glob
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from durations import Durations
from harness import Cluster
from hosted import Hosted
from hypothesis import HealthCheck, settings
from other_servers import Azurite, SeaweedFS
from s3_server import S3Server
from tiers import SLOWEST_FIRST, position, tier_of

# Property tests draw the same examples every time. `--hypothesis-profile random` draws new ones.
settings.register_profile(
    "random", deadline=None, suppress_health_check=list(HealthCheck), database=None, derandomize=False
)
settings.register_profile("seeded", settings.get_profile("random"), derandomize=True)
settings.load_profile("seeded")

os.environ["SHARDLINE_ADDRESS"] = "127.0.0.1"  # Agents of a folder or a bucket would listen beyond loopback.

# No test reads its user's profiles, and a client that lacks a key asks a closed port in place of a metadata service.
os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, AWS_EC2_METADATA_DISABLED="true")
os.environ.update(AWS_METADATA_ENDPOINT="http://127.0.0.1:1", AZURE_MSI_ENDPOINT="http://127.0.0.1:1")
os.environ.update(GCE_METADATA_HOST="127.0.0.1:1", GCE_METADATA_IP="127.0.0.1:1")
for name in "AWS_PROFILE", "AWS_DEFAULT_PROFILE":
    os.environ.pop(name, None)

if not Path("/dev/nvidiactl").exists():
    os.environ["TRITON_INTERPRET"] = "1"  # The kernel that hashes replicas then runs on the CPU.

collect_ignore = ["trainers"]  # They run only when the folder is named, as `make test-trainers` does.
PASSED_IN = pytest.StashKey[Path]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--durations-file", type=Path, help="write each test's seconds and outcome there as it ends")


def pytest_configure(config: pytest.Config) -> None:
    if (path := config.getoption("durations_file")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Durations(path))


@pytest.hookimpl(tryfirst=True)  # The marker must be there before `-m` looks for it.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: position(item.nodeid, SLOWEST_FIRST))
    for item in items:
        item.add_marker(tier_of(item.nodeid))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown() -> None:
    """A `dcp.load` leaves a launch while its process lives, which would restart the agent of a test's store."""
    if presence := sys.modules.get("shardline.torch.dcp.presence"):
        presence.leave_all()


@pytest.hookimpl(wrapper=True, specname="pytest_runtest_makereport")
def pytest_free_the_logs_of_etcd(item: pytest.Item, call: pytest.CallInfo) -> Iterator[None]:
    """Each member reserves 128 MB for its log, which would add up to tens of GB. A test that fails keeps them."""
    report = yield
    if call.when == "call" and report.passed and "tmp_path" in item.funcargs:
        item.stash[PASSED_IN] = item.funcargs["tmp_path"]
    if call.when == "teardown" and (folder := item.stash.get(PASSED_IN, None)):
        for pattern in "*/member/wal", "*/*/member/wal":
            for logs in glob.glob(pattern, root_dir=folder):
                shutil.rmtree(folder / logs, ignore_errors=True)
    return report


def pytest_collection_finish() -> None:
    """Every simulated story begins with a full garbage collection, which would walk through torch and all the tests."""
    gc.freeze()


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


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def bucket(s3_server: S3Server, monkeypatch: pytest.MonkeyPatch) -> str:
    """The address of an empty prefix on a real S3 server, whose endpoint and key are in the environment."""
    for name, value in s3_server.env.items():
        monkeypatch.setenv(name, value)
    return s3_server.new_address()


@pytest.fixture(scope="session")
def azurite(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Azurite]:
    with Azurite(tmp_path_factory.mktemp("azurite")) as server:
        yield server


@pytest.fixture(scope="session")
def seaweedfs(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SeaweedFS]:
    with SeaweedFS(tmp_path_factory.mktemp("seaweedfs")) as server:
        yield server


@pytest.fixture(params=["azurite", "seaweedfs"])
def other_bucket(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> str:
    """Like `bucket`, on Azure's emulator and then on a second S3 server."""
    server = request.getfixturevalue(request.param)
    for name, value in server.env.items():
        monkeypatch.setenv(name, value)
    return server.new_address()


@pytest.fixture(params=["folder", "bucket"])
def place(request: pytest.FixtureRequest, tmp_path: Path) -> str:
    """The address of a folder that does not exist yet, and then that of an empty prefix."""
    return str(tmp_path / "store") if request.param == "folder" else request.getfixturevalue("bucket")


@pytest.fixture
def hosted_folder(tmp_path: Path) -> Iterator[Hosted]:
    with Hosted(tmp_path / "store", tmp_path / "logs") as hosted:
        yield hosted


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
