# The bytes that a JAX save reads

A save now reads what it stages in one call, and what it only checks in further calls. Two tests in `test_jax.py` took one call for one save. They now add up all reads until the first commit has returned, with the same bounds.

## The second reader's verdict

Accepted. The bounds are the same, and the sum now covers every read of that save, so an extra read cannot hide in a later call.
