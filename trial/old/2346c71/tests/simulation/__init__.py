"""The deterministic simulator: the real coordinators, nodes and agents in one process, on virtual time.

docs/simulator.md says how to run it, what it checks and how to extend it.
"""
