"""A host's part of a restore: it fetches blocks from peers or storage nodes for its workers."""
