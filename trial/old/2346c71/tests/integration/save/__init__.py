"""Tests of saves and snapshots, on real processes."""
