"""What the leader reports to operators: the store's status, its problems and traces."""
