"""Tests of storage nodes and repair, on real processes."""
