"""The bytes that are stored or sent: pure, versioned, and never pickled."""

FORMAT_VERSION = 1
