"""Lets `torch.distributed.checkpoint` use a store, and reads and writes its own folders."""
