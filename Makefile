PYTHON ?= python3

# Container images often set this. The tests start thousands of processes, and each would compile the source again.
unexport PYTHONDONTWRITEBYTECODE

BIN := .venv/bin
PIP := $(BIN)/pip install -qq --disable-pip-version-check
TRAINERS_BIN := .venv-trainers/bin
TRAINERS_PIP := $(TRAINERS_BIN)/pip install -qq --disable-pip-version-check --constraint tests/trainers/constraints.txt
TEST_PACKAGES := hypothesis pytest pytest-timeout pytest-xdist
SOURCES := pyproject.toml $(wildcard src/shardline/native/*.[ch])
GET_ETCD := $(if $(SHARDLINE_ETCD),,.ci/get-program $(BIN) etcd etcd-server)
GET_MINIO := .ci/get-conda-program $(BIN) minio minio-server

# Tests are handed out one at a time, in order. Otherwise one process would get all of the slow ones, which come first.
# `sort -rn build/durations/*.tsv | head` shows the slowest of the last run.
IN_TURN = --dist load --maxschedchunk 1 --durations-file=build/durations/$@.tsv

# Most tests run a store of a dozen processes, which mostly wait, so one test for each core leaves room for the others.
JOBS ?= $(shell n=$$(nproc); echo $$((n < 2 ? 2 : n)))

# The large tests get their few packages and programs from an environment that can be copied to another machine.
LARGE := build/large
LARGE_PYTEST := env PATH="$(CURDIR)/$(LARGE)/bin:$$PATH" python -m pytest

# Each is a version of conda's Python, one of torch and one of NumPy. Python 3.12.1 refuses threads at exit.
OLDEST := 3.11-2.6-1.26
NEWEST := 3.13-2.14-2
OTHER_PYTHONS := $(OLDEST) 3.12.1-2.10-2 $(NEWEST)
WHEEL_ENVIRONMENTS ?= $(OLDEST) $(NEWEST)

# What depends on how Python exits, and what depends on the insides of torch or NumPy. VERSION_TESTS=... runs others.
EXIT_TESTS := tests/unit/test_exits.py tests/unit/test_closing.py tests/integration/save/test_outcomes.py \
	tests/integration/save/test_exit_without_close.py tests/integration/torch/test_saves_at_exit.py
VERSION_TESTS := $(wildcard tests/integration/torch/test_dcp_*.py) tests/integration/torch/test_wrapper_tensors.py \
	tests/integration/torch/test_places.py tests/integration/admin/test_transfer_drops_nothing.py \
	tests/integration/torch/test_torchrun.py::test_a_killed_job_resumes_from_its_last_overlapped_snapshot_on_3_ranks

# The simulator makes about 60 faults a seed.
SEEDS ?= 10000

.PHONY: demo test-unit test test-all test-trainers test-pythons test-large pack-large packages environments wheel
.PHONY: rest-real rest-simulated trainers-newest trainers-oldest large-real large-simulated
.PHONY: simulate simulate-coverage faults faults-short slurm machines machine-arm machine-nfs

demo: .venv/installed
	$(BIN)/shardline demo

test-unit: .venv/installed-dev
	$(GET_ETCD)
	$(GET_MINIO)
	$(BIN)/pytest $(IN_TURN) --numprocesses auto --maxprocesses 8 tests/unit tests/contract

# tests/quick.txt lists the tests that this runs.
test: .venv/installed-dev
	$(GET_ETCD)
	$(GET_MINIO)
	.ci/get-program $(BIN) promtool prometheus
	.ci/get-program $(BIN) prometheus prometheus
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/pytest $(IN_TURN) --numprocesses $(JOBS) --maxprocesses 16 -m quick

test-all: test
	$(MAKE) --jobs 2 --no-print-directory rest-real rest-simulated

# These two need what `make test` has fetched.
rest-real:
	.ci/get-conda-program $(BIN) weed seaweedfs
	.ci/get-npm-program $(BIN) azurite-blob azurite@3.35.0 2026-12-01
	$(BIN)/pytest $(IN_TURN) --numprocesses $(JOBS) --maxprocesses 16 -m real

# At a lower priority these would get no core for minutes on a small machine, and run into their time limits.
rest-simulated:
	$(BIN)/pytest $(IN_TURN) --numprocesses $$((($(JOBS) * 3 + 1) / 4)) -m simulated tests/simulation

# The trainers bring many packages, so they get an environment of their own. Each of these tests runs several ranks.
test-trainers: trainers-oldest

trainers-newest: .venv-trainers/installed
	$(TRAINERS_BIN)/pytest $(IN_TURN) --numprocesses $$((($(JOBS) + 1) / 3)) --maxprocesses 6 -m trainers tests/trainers

trainers-oldest: trainers-newest
	PYTHONPATH="$(CURDIR)/.venv-trainers/oldest" $(TRAINERS_BIN)/pytest $(IN_TURN) --numprocesses $$((($(JOBS) + 1) / 3)) \
		--maxprocesses 4 $(addprefix tests/trainers/test_,deepspeed.py transformers.py differential.py)

test-pythons: $(OTHER_PYTHONS:%=test-on-%)
test-on-$(OLDEST): EXIT_TESTS :=
test-on-3.12.1-%: VERSION_TESTS := tests/integration/torch/test_places.py

# For example `make test-on-3.12-2.8-2 VERSION_TESTS=tests/integration/torch`.
.PRECIOUS: .venv-3.%/packages .venv-3.%/installed
test-on-%: .venv-%/installed
	PATH="$$PATH:$(CURDIR)/$(BIN)" .venv-$*/bin/pytest $(IN_TURN) --numprocesses 2 $(EXIT_TESTS) $(VERSION_TESTS)

# `packages` may run beside anything. But each install of Shardline rewrites files in src/, so `environments` runs alone.
packages: .venv-trainers/packages $(OTHER_PYTHONS:%=.venv-%/packages)
environments: .venv/installed-dev .venv/installed-wheel .venv-trainers/installed $(OTHER_PYTHONS:%=.venv-%/installed)

# tests/support/tiers.py lists the tests that this runs. They need about 32 cores.
test-large: $(LARGE)/installed
	$(MAKE) --jobs 2 --keep-going --no-print-directory large-real large-simulated

# A store of the history checker keeps about six cores busy, and its jobs time out on fewer.
large-real:
	$(LARGE_PYTEST) $(IN_TURN) --numprocesses $$(($(JOBS) < 6 ? 1 : $(JOBS) / 6)) -m large tests/history

# The simulator's time is virtual, so it can take the cores that those leave idle, and give way to them.
large-simulated:
	chrt --idle 0 $(LARGE_PYTEST) $(IN_TURN) --numprocesses $$((($(JOBS) + 1) / 2)) -m large tests/simulation

# Unpack this on a machine that has the same Python at the same path, and run `make test-large` there. It needs no registry.
pack-large: $(LARGE)/installed
	git ls-files | tar --create --gzip --file build/large.tar.gz --files-from - $(LARGE) src/shardline/native/*.so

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
# Trying it takes micromamba, unless WHEEL_ENVIRONMENTS is empty.
wheel: .venv/installed-wheel
	rm -rf build/package
	$(BIN)/python -m build --quiet --outdir build/package
	PATH="$(CURDIR)/$(BIN):$$PATH" $(BIN)/auditwheel repair --wheel-dir build/package build/package/*.whl
	rm build/package/*-linux_*.whl
	.ci/try-installs build/package/*.tar.gz build/package/*-py3-none-manylinux*.whl $(WHEEL_ENVIRONMENTS)

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is needed: set PYTHON.")'
	$(PYTHON) -m venv .venv

.venv/installed: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable .
	@touch $@

.venv/installed-dev: $(SOURCES) | $(BIN)/pip
	$(PIP) --editable '.[dev]'
	@touch $@ .venv/installed

.venv/installed-wheel: | $(BIN)/pip
	$(PIP) auditwheel build patchelf
	@touch $@

.venv-trainers/packages: $(wildcard tests/trainers/*.txt) | $(BIN)/pip
	$(BIN)/python -m venv .venv-trainers
	$(TRAINERS_PIP) --requirement tests/trainers/requirements.txt
	$(TRAINERS_PIP) --no-deps --upgrade --target .venv-trainers/oldest --requirement tests/trainers/oldest.txt
	@touch $@

.venv-trainers/installed: $(SOURCES) .venv-trainers/packages
	$(TRAINERS_PIP) --editable '.[dev,torchtitan]' --requirement tests/trainers/requirements.txt
	$(TRAINERS_PIP) --no-deps --requirement tests/trainers/requirements-no-deps.txt
	@touch $@

.venv-3.%/packages:
	.ci/make-conda-env $(@D) 3.$*
	@touch $@

.venv-3.%/installed: $(SOURCES) .venv-3.%/packages
	$(@D)/bin/pip install -qq --disable-pip-version-check --editable '.[torch]' $(TEST_PACKAGES) safetensors zstandard
	@touch $@

# It finds src/ by a relative path, so the tree may be unpacked anywhere.
$(LARGE)/installed: $(SOURCES)
	$(PYTHON) -m venv --clear $(LARGE)
	$(LARGE)/bin/pip install -qq --disable-pip-version-check --editable . $(TEST_PACKAGES)
	for file in $(LARGE)/lib/*/site-packages/*shardline*.pth; do echo ../../../../../src > $$file; done
	.ci/get-program $(LARGE)/bin etcd etcd-server
	.ci/get-conda-program $(LARGE)/bin minio minio-server
	@touch $@
