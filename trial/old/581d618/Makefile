PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/pip install -qq --disable-pip-version-check
SOURCES := pyproject.toml $(wildcard src/shardline/native/*.[ch])

# Most tests run a store of a dozen processes, so each gets about three cores.
JOBS ?= $(shell n=$$(($$(nproc) / 3)); echo $$((n < 2 ? 2 : n)))

.PHONY: demo test

demo: .venv/installed
	$(BIN)/shardline demo

test: .venv/installed-dev
	.ci/get-etcd $(BIN)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/pytest --numprocesses $(JOBS)

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is needed: set PYTHON.")'
	$(PYTHON) -m venv .venv

.venv/installed: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable .
	@touch $@

.venv/installed-dev: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable '.[dev]'
	@touch $@ .venv/installed
