"""No Kubernetes runs here, so this only reads the example."""

import re
from pathlib import Path


def test_the_agents_have_the_highest_priority_that_a_user_may_give() -> None:
    text = (Path(__file__).parents[2] / "deploy" / "kubernetes.yml").read_text()
    priorities = dict(re.findall(r"^kind: PriorityClass\nmetadata:\n  name: (\S+)\nvalue: (\d+)", text, re.MULTILINE))
    assert [priorities[name] for name in re.findall(r"^ {6}priorityClassName: (\S+)", text, re.MULTILINE)] == [
        str(10**9)
    ]


def test_that_priority_is_the_daemon_set_s_and_not_the_trainers() -> None:
    documents = (Path(__file__).parents[2] / "deploy" / "kubernetes.yml").read_text().split("\n---\n")
    preferred = [each for each in documents if re.search(r"^ +priorityClassName: ", each, re.MULTILINE)]
    assert [re.findall(r"^kind: (\S+)", each, re.MULTILINE) for each in preferred] == [["DaemonSet"]]


def test_the_sidecar_s_job_needs_no_privileges_and_gives_the_agent_time() -> None:
    text = (Path(__file__).parents[2] / "deploy" / "kubernetes-sidecar.yml").read_text()
    assert re.findall(r"^kind: (\S+)", text, re.MULTILINE) == ["Service", "Job"]
    assert not re.search("hostPath|hostNetwork|hostPID|hostIPC|privileged|priorityClassName", text)
    assert re.search(r"initContainers:\n +- name: agent\n +restartPolicy: Always", text)
    assert int(re.findall(r"terminationGracePeriodSeconds: (\d+)", text)[0]) > 600
