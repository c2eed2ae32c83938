"""What the leader knows of the storage nodes: who belongs, who is healthy, and what each holds."""
