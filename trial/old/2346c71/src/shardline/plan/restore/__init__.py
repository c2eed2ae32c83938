"""Plans a restore without any I/O: which bytes each rank needs, and which host reads them."""
