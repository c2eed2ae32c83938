"""The storage node: immutable fragments on one disk, and notes of what the catalog has decided."""
