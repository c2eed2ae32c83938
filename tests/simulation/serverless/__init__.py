"""Stories of a store with no servers. The real agents host the real coordinators, on a simulated bucket."""
