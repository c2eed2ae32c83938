"""The coordinator of one run in a folder or a bucket. A job's own agents start it, and so do the verbs."""
