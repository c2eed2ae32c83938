"""The agent: one for each host. It uploads what workers have staged, and fetches what they restore."""
