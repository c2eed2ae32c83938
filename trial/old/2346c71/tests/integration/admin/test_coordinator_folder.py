"""A coordinator may be given a folder that others use too."""

from pathlib import Path

from shardline.local import LocalStore


def test_a_coordinator_closes_only_its_own_files_in_a_folder_that_holds_others(tmp_path: Path) -> None:
    (folder := tmp_path / "coordinator-0").mkdir()
    (folder / "dataset").write_text("precious")
    for path in (folder, folder / "dataset"):
        path.chmod(0o755)
    with LocalStore(tmp_path, nodes=2):
        assert [path.stat().st_mode & 0o777 for path in (folder, folder / "dataset")] == [0o755, 0o755]
        assert {path.stat().st_mode & 0o077 for path in folder.glob("catalog.sqlite*")} == {0}
