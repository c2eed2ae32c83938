"""The coordinator: decides what is committed, pinned and retired. Tensor bytes never pass through it."""
