"""Tests of restores, on real processes."""
