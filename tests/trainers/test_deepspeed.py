"""ZeRO 1 to 3, under a real torchrun. The ranks make the comparisons."""

from pathlib import Path

from integration.torch.test_torchrun import output_of, torchrun


def test_each_stage_resumes_on_another_world_size_and_stage(hosted_folder, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for ranks in (2, 3):
        with torchrun(
            hosted_folder, ranks, Path(__file__).with_name("deepspeed_job.py"), "./store", "zero"
        ) as launcher:
            output_of(launcher)
    assert hosted_folder.steps("zero") == [3]
