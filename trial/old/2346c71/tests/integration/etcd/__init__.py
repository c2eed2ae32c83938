"""Tests of etcd's members, on real processes."""
