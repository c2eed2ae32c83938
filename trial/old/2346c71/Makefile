PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/pip install -qq --disable-pip-version-check
TRAINERS_BIN := .venv-trainers/bin
TRAINERS_PIP := $(TRAINERS_BIN)/pip install -qq --disable-pip-version-check --constraint tests/trainers/constraints.txt
SOURCES := pyproject.toml $(wildcard src/shardline/native/*.[ch])
GET_ETCD := $(if $(SHARDLINE_ETCD),,.ci/get-program $(BIN) etcd etcd-server)

# Tests are handed out one at a time, in order. Otherwise one process would get all of the slow ones, which come first.
PYTEST := $(BIN)/pytest --dist load --maxschedchunk 1

# Most tests run a store of a dozen processes, which mostly wait, so each test gets about two cores.
JOBS ?= $(shell n=$$(($$(nproc) / 2)); echo $$((n < 2 ? 2 : n)))

# The simulator makes about 60 faults a seed.
SEEDS ?= 10000
FIRST ?= 0

.PHONY: demo test-unit test test-all test-trainers simulate simulate-coverage faults slurm wheel

demo: .venv/installed
	$(BIN)/shardline demo

# These tests run no store, so each needs only one core.
test-unit: .venv/installed-dev
	$(GET_ETCD)
	$(PYTEST) --numprocesses auto --maxprocesses 8 tests/unit tests/contract

# tests/quick.txt lists the tests that this runs.
test: .venv/installed-dev
	$(GET_ETCD)
	.ci/get-program $(BIN) promtool prometheus
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(PYTEST) --numprocesses $(JOBS) -m quick

test-all: test
	$(PYTEST) --numprocesses $(JOBS) -m 'not quick'

# The trainers bring many packages, so they get an environment of their own. Each of these tests runs several ranks.
test-trainers: .venv-trainers/installed
	$(TRAINERS_BIN)/pytest --numprocesses $$(($(JOBS) / 2)) --maxprocesses 4 --dist load --maxschedchunk 1 tests/trainers

simulate: .venv/installed
	PYTHONPATH=tests $(BIN)/python -m simulation run $(SEEDS) --first $(FIRST)

# Which lines of the servers those seeds run. Try SEEDS=1000.
simulate-coverage: .venv/installed
	PYTHONPATH=tests $(BIN)/python -m simulation coverage $(SEEDS) --first $(FIRST)

# OPTIONS="--faults N --saves N" and SEEDS change the lengths. Much shorter runs miss their floors, and do not level off.
# FIRST moves the seeds of the simulator and of the history checker alike.
faults: .venv/installed-dev
	$(GET_ETCD)
	$(BIN)/python tests/support/long_checks.py --first $(FIRST) $(OPTIONS)

# It needs root and a real Slurm, and says why it is skipped on a machine that lacks them.
slurm: .venv/installed-dev
	tests/slurm/with-slurm $(BIN)/pytest tests/slurm/preemption.py

# The wheel is built from the sdist, and tried where the checkout cannot make up for a file that either lacks.
wheel: | $(BIN)/pip
	$(PIP) build
	rm -rf build/package
	$(BIN)/python -m build --quiet --outdir build/package
	away=$$(mktemp -d) && trap 'rm -rf "$$away"' EXIT && unset PYTHONPATH && $(BIN)/python -m venv "$$away/.venv" \
		&& cd "$$away" && $(PIP) "$(CURDIR)"/build/package/*.whl && $(BIN)/shardline demo

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is needed: set PYTHON.")'
	$(PYTHON) -m venv .venv

.venv/installed: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable .
	@touch $@

.venv/installed-dev: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable '.[dev]'
	@touch $@ .venv/installed

.venv-trainers/installed: $(SOURCES) $(wildcard tests/trainers/*.txt) | $(BIN)/pip
	$(BIN)/python -m venv .venv-trainers
	$(TRAINERS_PIP) --editable '.[dev]' --requirement tests/trainers/requirements.txt
	$(TRAINERS_PIP) --no-deps --requirement tests/trainers/requirements-no-deps.txt
	@touch $@
