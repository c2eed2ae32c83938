"""A folder or a bucket, as named objects that never change. It knows nothing of what they hold."""
