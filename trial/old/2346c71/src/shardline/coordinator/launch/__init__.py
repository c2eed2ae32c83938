"""What the leader does for one launch: its members, its saves and snapshots, and its restores."""
