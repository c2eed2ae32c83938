"""What an operator can ask of a store. The verbs of `shardline` and Python programs both use `client.Admin`."""
