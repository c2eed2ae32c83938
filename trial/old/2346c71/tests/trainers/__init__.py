"""Tests that run real trainers. `make test-trainers` installs the trainers and runs them, and plain pytest does not."""
