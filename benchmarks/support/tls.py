"""Turns the encryption of payloads off for a benchmark."""

import contextlib
import os
from unittest import mock


def encrypting(is_on: bool) -> contextlib.AbstractContextManager[object]:
    """It holds for the processes that start within this block."""
    return mock.patch.dict(os.environ, SHARDLINE_TLS="" if is_on else "off")
