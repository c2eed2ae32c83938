# A seed failed in a sweep, and passed when it was replayed

**How it showed.** A sweep of 9c4015d flagged seed 31001690, and printed nothing, since it printed only the replay. The machine was short of memory at about that time.

**The cause.** The simulated workers and agents read the real machine's free memory. On 9c4015d we let three of that seed's 18 looks find none, at each position in turn.
That changed the story in 15 of 17 tries, and 8 ended with an "unexpected exception", because a simulated worker lacks the thread that a real one then uses. So a moment's shortage explains what was seen, though the violation itself was not kept.

We found nothing else that can reach a seed. The servers' other looks at the real clock, the environment and the limits are in code that the simulator replaces. Twelve seeds from the middle of a sweep had the same digests in fresh processes.
A real failure to get memory or a descriptor can still change a run.

**The fix.** Every simulated host has 64 GiB free. A sweep prints the trace and the violations of the run that it made itself. It then replays the seed, and names the first line that differs, if any does.

The same trial showed that the aftermath "hiccup in a restore" passed with no commit at all, since it asked only that its jobs end. It now needs the commit, and it and "power cut in a restore" need their restores to return.

**The tests** are in `tests/simulation/test_sweeps.py`.

**What it costs.** Nothing in the store has changed.
