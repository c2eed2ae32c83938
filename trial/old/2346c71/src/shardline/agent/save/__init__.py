"""A host's side of saves and snapshots: their states, the mirror on a partner host, and the upload."""
