"""Every way to write a store's address gives one form, or an error."""

from pathlib import Path

import pytest

from shardline.errors import InvalidInputError
from shardline.objects.address import canonical


def test_a_folder_has_one_form(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "link").symlink_to(tmp_path / "ckpt")
    for form in "ckpt", "./ckpt/", Path("ckpt"), "~/ckpt", "link", f"{tmp_path}//ckpt", f"file://{tmp_path}/ckpt/":
        assert canonical(form) == str(tmp_path.resolve() / "ckpt")


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ("s3://bucket", "s3://bucket"),
        ("S3://bucket//a/b/", "s3://bucket/a/b"),
        ("gs://bucket/", "gs://bucket"),
        ("az://container/a", "az://container/a"),
        ("shardline://a:1,b:2/", "shardline://a:1,b:2"),
        ("/ckpt/12:30", "/ckpt/12:30"),
    ],
)
def test_a_url_has_one_form(written, meant):
    assert canonical(written) == meant


@pytest.mark.parametrize(
    "written",
    [
        "",
        " ",
        None,
        7,
        "a\0b",
        "s3://",
        "s3:///a",
        "s3://b/../a",
        "http://b/a",
        "host:7400",
        "a:1,b:2",
        Path("s3://b/a"),
    ],
)
def test_a_slip_does_not_become_a_folder(written):
    with pytest.raises(InvalidInputError, match="is not a store"):
        canonical(written)
