"""A folder or a bucket as a tier. A segment is one object, with no parity, since the storage has its own."""
