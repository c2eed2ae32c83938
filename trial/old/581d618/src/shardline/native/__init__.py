"""The two inner loops that are written in C: copying boxes, and striping blocks.

They are plain C behind ctypes, so they need no Python headers and run without the GIL.
"""
