# A new agent counted its workers' arenas twice

**How it showed.** On hosts with room for 7.5 shares, an agent was replaced. Every snapshot then failed for lack of memory, and the third call raised (`new_agent_counts_arenas_twice`). The review of 9c4015d found it.

**Cause.** The new agent asked for room for all six shares, though the workers had taken three of them already.

**Fix.** A worker says with each snapshot how many of its arenas are ready, and the agent's first check counts those as taken.

**Test.** `test_a_new_agent_counts_the_arenas_that_its_workers_have` in `tests/unit/test_agent_memory.py`.

**Cost.** `Staged` has a new field.
