"""The inner loops that are written in C: copying boxes, striping blocks, and moving and tagging payloads.

They are plain C behind ctypes, so they need no Python headers and run without the GIL.
"""
