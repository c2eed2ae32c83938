"""A member that restarts beside a majority has no vote and no directory until it has caught up."""

import shutil
from pathlib import Path

import pytest
from etcd_cluster import TOKEN, etcd_cluster, wait_for

from integration.etcd.test_etcd_member import EVERYONE, B, C, read, write
from shardline.local.etcd.member import is_serving
from shardline.local.etcd.rules import StartDecision


@pytest.mark.xfail(strict=True, raises=LookupError, reason="Only two members vote while the third rejoins.")
def test_etcd_outlasts_the_loss_of_one_disk_while_another_member_rejoins(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as members:
        latest, folder = write(members, b"latest"), members.members[B].dir / "member"
        members.kill(B)
        while folder.exists():  # again, if it had caught up before we could kill it
            members.start(B)
            wait_for(lambda: not folder.exists() or is_serving(members.urls[B], TOKEN))
            members.kill(B)
        members.kill(C)
        shutil.rmtree(members.members[C].dir)
        before = {name: len(members.log(name)) for name in (B, C)}
        members.start(B, C)

        def is_stuck() -> bool:
            return all(StartDecision.AWAIT_DATA.value in members.log(name)[size:] for name, size in before.items())

        wait_for(lambda: is_stuck() or all(is_serving(url, TOKEN) for url in members.urls.values()))
        if is_stuck():
            raise LookupError("Two members wait for an operator, though only one disk was lost.")
        assert [read(members, name) for name in EVERYONE] == [latest] * 3
