"""A rank's part in a restore: it has the step chosen, fits it to the state, and fills that."""
