"""Tests of the operator's commands, on real processes."""
