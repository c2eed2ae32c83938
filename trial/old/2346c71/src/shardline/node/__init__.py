"""The storage node: immutable fragments on one disk, and copies of the catalog's records."""
