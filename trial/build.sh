python3 -m venv .venv && .venv/bin/pip install -q -e . "$@" && .venv/bin/python -m compileall -q src
