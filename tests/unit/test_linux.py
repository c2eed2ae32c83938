"""The calls that conda's Python lacks behave as Python's own do."""

import fcntl
import os
import stat

import pytest

from shardline import linux


@pytest.mark.parametrize("inheritable", [False, True])
def test_a_file_in_memory_has_its_name_and_outlasts_exec_only_if_asked(inheritable):
    with open(linux.memfd_create("named", inheritable), "rb") as file:
        assert os.readlink(f"/proc/self/fd/{file.fileno()}").startswith("/memfd:named")
        assert os.get_inheritable(file.fileno()) == inheritable
        assert fcntl.fcntl(file, linux.F_GET_SEALS) > 0


def test_failures_are_the_usual_errors():
    with open(linux.pidfd_open(os.getpid())) as process:
        linux.pidfd_send_signal(process.fileno(), 0)
        with pytest.raises(OSError, match="Invalid argument"):
            linux.pidfd_send_signal(process.fileno(), -1)
    with pytest.raises(ProcessLookupError):
        linux.pidfd_open(2**22 + 1)  # above the highest that Linux hands out


def test_a_path_alone_can_be_opened(tmp_path):
    os.mknod(tmp_path / "socket", stat.S_IFSOCK | 0o600)
    os.close(os.open(tmp_path / "socket", linux.O_PATH))
