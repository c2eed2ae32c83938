"""Tests of authentication and hostile input, on real processes."""
