"""The bytes that are stored or sent: pure, versioned, and never pickled."""

FORMAT_VERSION = 2
READABLE_FORMATS = (1, 2)
"""Format 1 is format 2 with no segment of more than one section, so the same code reads both."""

RECORD_FORMAT = 5
"""A leader rewrites records whole, and drops the fields that it does not know. So each new field raises this."""
READABLE_RECORD_FORMATS = (1, 2, 3, 4, 5)
