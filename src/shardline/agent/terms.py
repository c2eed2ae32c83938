"""Compares the settings that a worker asks for with those of an agent that was there before it."""

from typing import NamedTuple

from shardline.protocol.agent_api import Hello
from shardline.rpc.host_settings import NAMES, OF_THE_NETWORK


class Terms(NamedTuple):
    """The maps are as `settings_in` gives them."""

    settings: dict[str, str]
    """Those with which the agent runs, also by default."""
    of_its_job: dict[str, str] | None = None
    """Those of the worker that has started it, if one has."""

    def are_another_job_s(self, hello: Hello) -> bool:
        """Whether that worker would have started another agent. To leave a variable out asks for its default."""
        if self.of_its_job is None:
            return False
        return bool(self._unmet(hello)) or (
            not hello.member.read_only and not self.of_its_job.keys() <= hello.settings.keys()
        )

    def explain(self, hello: Hello, host: str) -> str:
        """Say which of the worker's variables have no effect, if any, and what to do."""
        if not (unmet := self._unmet(hello)):
            return ""
        each_one = ", and ".join(
            f"{name} is {hello.settings[name]} here but {self.settings.get(name, 'unset')} there" for name in unmet
        )
        remedy = (
            "Set the same for that agent, and restart it."
            if self.of_its_job is None
            else "It serves other workers. Give all the same variables, or give this job another `host` name."
        )
        return f"The agent of host {host!r} runs with its own settings: {each_one}. {remedy}"

    def _unmet(self, hello: Hello) -> list[str]:
        names = (each for each in (OF_THE_NETWORK if hello.member.read_only else NAMES) if each in hello.settings)
        return [name for name in names if hello.settings[name] != self.settings.get(name)]
