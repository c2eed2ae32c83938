"""The leader's background work on stored data: repair, garbage collection and draining."""
