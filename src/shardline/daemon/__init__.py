"""The processes of the servers, apart from the command line, whose parser takes a third of an agent's start."""
