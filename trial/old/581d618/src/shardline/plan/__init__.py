"""Which bytes go where. Pure functions over columns of boxes: no I/O, and no Python object for a chunk."""
