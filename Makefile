PYTHON ?= python3

# Container images often set this. The tests start thousands of processes, and each would compile the source again.
unexport PYTHONDONTWRITEBYTECODE

BIN := .venv/bin
PIP := $(BIN)/pip install -qq --disable-pip-version-check
TRAINERS_BIN := .venv-trainers/bin
TRAINERS_PIP := $(TRAINERS_BIN)/pip install -qq --disable-pip-version-check --constraint tests/trainers/constraints.txt
SOURCES := pyproject.toml $(wildcard src/shardline/native/*.[ch])
GET_ETCD := $(if $(SHARDLINE_ETCD),,.ci/get-program $(BIN) etcd etcd-server)
GET_MINIO := .ci/get-conda-program $(BIN) minio minio-server

# Tests are handed out one at a time, in order. Otherwise one process would get all of the slow ones, which come first.
PYTEST := $(BIN)/pytest --dist load --maxschedchunk 1

# Most tests run a store of a dozen processes, which mostly wait, so each test gets about two cores.
JOBS ?= $(shell n=$$(($$(nproc) / 2)); echo $$((n < 2 ? 2 : n)))

# Each is a version of Python and one of torch.
OTHER_PYTHONS := 3.12.1-2.13.0 3.13.0-2.14.1
VERSION_TESTS := tests/unit/test_exits.py tests/unit/test_closing.py tests/integration/save/test_outcomes.py \
	tests/integration/save/test_exit_without_close.py tests/integration/torch/test_saves_at_exit.py \
	$(wildcard tests/integration/torch/test_dcp_*.py)

# The simulator makes about 60 faults a seed.
SEEDS ?= 10000

.PHONY: rest-real rest-simulated machines machine-arm machine-nfs
.PHONY: demo test-unit test test-all test-trainers test-pythons environments simulate simulate-coverage faults faults-short slurm wheel

demo: .venv/installed
	$(BIN)/shardline demo

# These tests run no store, so each needs only one core.
test-unit: .venv/installed-dev
	$(GET_ETCD)
	$(GET_MINIO)
	$(PYTEST) --numprocesses auto --maxprocesses 8 tests/unit tests/contract

# tests/quick.txt lists the tests that this runs.
test: .venv/installed-dev
	$(GET_ETCD)
	$(GET_MINIO)
	.ci/get-program $(BIN) promtool prometheus
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(PYTEST) --numprocesses $(JOBS) -m quick

test-all: test
	$(MAKE) --jobs 2 --no-print-directory rest-real rest-simulated

# A store of the history checker keeps about six cores busy, and its jobs time out on fewer.
rest-real:
	.ci/get-conda-program $(BIN) weed seaweedfs
	.ci/get-npm-program $(BIN) azurite-blob azurite@3.35.0 2026-12-01
	$(PYTEST) --numprocesses $$((($(JOBS) + 1) / 3)) -m 'not quick' --durations 5 tests/history
	$(PYTEST) --numprocesses $(JOBS) -m 'not quick' --durations 15 --ignore tests/simulation --ignore tests/history

# The simulator's time is virtual, so it can take the cores that the other tests leave idle, and give way to them.
rest-simulated:
	chrt --idle 0 $(PYTEST) --numprocesses $$((($(JOBS) * 3 + 1) / 4)) -m 'not quick' --durations 15 tests/simulation

# The trainers bring many packages, so they get an environment of their own. Each of these tests runs several ranks.
test-trainers: .venv-trainers/installed
	$(TRAINERS_BIN)/pytest --numprocesses $$(($(JOBS) / 2)) --maxprocesses 6 --dist load --maxschedchunk 1 tests/trainers

# What depends on how Python exits, or on the insides of DCP. Python 3.12.1 refuses threads at exit.
test-pythons: $(OTHER_PYTHONS:%=.venv-%/installed)
	for each in $(OTHER_PYTHONS); do LD_LIBRARY_PATH="$(CURDIR)/.venv-$$each/conda/lib" \
		.venv-$$each/bin/pytest --numprocesses 2 $(VERSION_TESTS) || exit; done

# Two installs at once would write the same files in src/.
environments: .venv/installed-dev .venv-trainers/installed $(OTHER_PYTHONS:%=.venv-%/installed)

simulate: .venv/installed
	PYTHONPATH=tests $(BIN)/python -m simulation run $(SEEDS) $(FIRST:%=--first %)

# Which lines of the servers those seeds run. Try SEEDS=1000.
simulate-coverage: .venv/installed
	PYTHONPATH=tests $(BIN)/python -m simulation coverage $(SEEDS) $(FIRST:%=--first %)

# OPTIONS="--faults N --saves N" and SEEDS change the lengths. Much shorter runs miss their floors, and do not level off.
# Each run draws fresh seeds for all its checks, and prints the FIRST that repeats them.
faults: .venv/installed-dev .venv-trainers/installed
	$(GET_ETCD)
	$(GET_MINIO)
	$(BIN)/python tests/support/long_checks.py $(FIRST:%=--first %) $(OPTIONS)

faults-short:
	$(MAKE) --no-print-directory faults OPTIONS=--short

# It needs root and a real Slurm, and says why it is skipped on a machine that lacks them.
slurm: .venv/installed-dev
	tests/slurm/with-slurm $(BIN)/pytest tests/slurm/preemption.py

# The main job on emulated machines, which is too slow for CI. It needs Debian on x86-64, with qemu-system-x86, kmod,
# qemu-user, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross.
machines: machine-arm machine-nfs

machine-arm machine-nfs: machine-%: .venv/installed
	tests/machines/$* build/machines/$* "$(CURDIR)/$(BIN)/python"

# The wheel is built from the sdist. auditwheel checks which C libraries it needs, and gives it its manylinux tag.
# It is also tried on each Python whose absolute path is in WHEEL_PYTHONS.
wheel: | $(BIN)/pip
	$(PIP) auditwheel build patchelf
	rm -rf build/package
	$(BIN)/python -m build --quiet --outdir build/package
	PATH="$(CURDIR)/$(BIN):$$PATH" $(BIN)/auditwheel repair --wheel-dir build/package build/package/*.whl
	rm build/package/*-linux_*.whl
	.ci/try-installs build/package/*.tar.gz build/package/*-py3-none-manylinux*.whl \
		"$(CURDIR)/$(BIN)/python" $(WHEEL_PYTHONS)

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
	$(TRAINERS_PIP) --editable '.[dev,torchtitan]' --requirement tests/trainers/requirements.txt
	$(TRAINERS_PIP) --no-deps --requirement tests/trainers/requirements-no-deps.txt
	@touch $@

# Torch comes from conda-forge, since PyPI's brings gigabytes of CUDA. Python comes from pyenv, since conda-forge's
# 3.12.1 is built without `os.memfd_create`.
.venv-3.%/installed: python = 3.$(firstword $(subst -, ,$*))
.venv-3.%/installed: $(SOURCES)
	"$$(pyenv prefix $(python))/bin/python" -m venv --clear $(@D)
	micromamba create --quiet --yes --prefix "$(CURDIR)/$(@D)/conda" --channel conda-forge \
		python=$(basename $(python)) 'pytorch=$(lastword $(subst -, ,$*))=cpu_*'
	rm -f $(@D)/conda/lib/libpython3*  # It would take the place of pyenv's.
	packages=lib/python$(basename $(python))/site-packages; echo "$(CURDIR)/$(@D)/conda/$$packages" > $(@D)/$$packages/conda.pth
	$(@D)/bin/pip install -qq --disable-pip-version-check --editable . hypothesis pytest pytest-timeout pytest-xdist
	@touch $@
