"""Tests of a folder and a bucket as the store, on real processes."""
