"""The messages that the roles send each other. It holds only types, and does no I/O."""

PROTOCOL_VERSION = 18
