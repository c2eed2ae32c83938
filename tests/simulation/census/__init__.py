"""A restart's choice from a census of the holders, run beside the leader's own. journal/a-census-of-the-holders.md."""
