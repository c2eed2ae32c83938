"""A rank's connection to the agent of its host."""
