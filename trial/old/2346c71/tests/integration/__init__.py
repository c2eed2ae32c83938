"""Tests on real processes, for what only those show: signals, threads, memory, TLS, etcd and PyTorch."""
