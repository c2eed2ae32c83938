"""Each test here runs on the real thing and on the simulator's fake of it, so that the two cannot drift apart."""
