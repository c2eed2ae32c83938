"""Scripted cases for the simulator, each of which pins one rule of the protocol."""
