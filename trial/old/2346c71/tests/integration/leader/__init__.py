"""Tests of the leader and its records, on real processes."""
