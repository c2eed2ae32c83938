"""How the roles talk: framing, authentication, messages and clients."""

PROTOCOL_VERSION = 1
