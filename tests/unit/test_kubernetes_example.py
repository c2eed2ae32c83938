"""No Kubernetes runs here, so this only reads the example."""

import re
from pathlib import Path


def test_the_agents_have_the_highest_priority_that_a_user_may_give() -> None:
    text = (Path(__file__).parents[2] / "deploy" / "kubernetes.yml").read_text()
    priorities = dict(re.findall(r"^kind: PriorityClass\nmetadata:\n  name: (\S+)\nvalue: (\d+)", text, re.MULTILINE))
    assert [priorities[name] for name in re.findall(r"^ {6}priorityClassName: (\S+)", text, re.MULTILINE)] == [
        str(10**9)
    ]
