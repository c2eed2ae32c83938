"""The records of the store and its runs: their rules, their copies on nodes, and their recovery."""
