"""A rank's part in a save or snapshot: the local copy, and the wait for its outcome."""
