"""An agent that a worker starts goes without the command line's parser, and takes the same variables."""

import inspect
import subprocess
import sys

import pytest

from shardline.cli.agent import agent
from shardline.daemon.agent import VARIABLES
from shardline.errors import UnavailableError


def test_it_knows_every_variable_of_the_verb():
    options = (each.annotation.__metadata__[0] for each in inspect.signature(agent).parameters.values())
    assert {each.envvar for each in options} - {None, "SHARDLINE_STORE"} == set(VARIABLES.values())


def test_it_loads_no_library_that_it_does_not_need():
    program = "import sys, shardline.daemon.agent; print({'typer', 'sqlite3', 'http.client'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == "set()"


def test_it_takes_every_spelling_that_the_verb_does(folder, monkeypatch):
    monkeypatch.setenv("SHARDLINE_WARM", "off")
    with folder.launch("run", 1) as job:
        job.commit(1)
    assert folder.steps("run") == [1]


@pytest.mark.parametrize(("name", "says"), [("AGENT_IDLE_SECONDS", "IDLE_SECONDS"), ("SPILL_DIR", "an absolute path")])
def test_a_mistake_in_a_variable_is_named(folder, monkeypatch, name, says):
    monkeypatch.setenv(f"SHARDLINE_{name}", "soon")
    with pytest.raises(UnavailableError, match=says):
        folder.launch("run", 1)
