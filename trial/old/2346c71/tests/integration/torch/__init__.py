"""Tests of the PyTorch adapter, on real processes."""
