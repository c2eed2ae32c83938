"""Records what clients send and get while a store is abused, and checks the record against the promises.

    cd tests && ../.venv/bin/python -m history --help

journal/history-checker.md lists the promises. To see how they are judged, read `record.py`, then `check.py`.
"""
