"""Tests that open no socket and start no process."""
