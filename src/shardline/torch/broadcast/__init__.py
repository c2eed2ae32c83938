"""A restore in which one rank fetches each replicated byte, and the process group passes it on to the others."""
