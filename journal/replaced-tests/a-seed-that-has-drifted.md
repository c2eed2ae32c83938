# A seed that no longer reaches its bug

Seed 100009940 was an expected failure: the store stops if all voters go back past a commit. The rules of 0.2.0 changed its story, and it now passes, though no change was aimed at that bug. The seed is taken out, and the known issue stays. No check has changed.
