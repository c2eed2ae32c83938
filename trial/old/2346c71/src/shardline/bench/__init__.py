"""A synthetic training job that saves, restores and checks every byte: `shardline bench` and `demo`."""
