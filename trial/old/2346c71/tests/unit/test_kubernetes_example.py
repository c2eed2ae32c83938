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
