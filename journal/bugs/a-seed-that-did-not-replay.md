# A seed did not always replay

**What was seen.** Seed 613285336, and seed 1 of the snapshot drills, each took another course once, on a busy machine. Further replays all agreed.

**Wrong guesses.** We suspected the garbage collector, and caches that outlive a seed. Runs with the collector off or eager agreed. A spy on every call for the real time showed that none decides anything.

**The cause.** Both seeds give the hosts real memory folders, as one seed in six does. When a simulated agent dies, the simulator drops its locks, and it knew those by descriptor and inode. Both numbers are reused, and the inode in an order that every process on that file system changes. So a dead agent sometimes unlocked a live agent's part or a worker's arena, even on another host. Six runs of these two seeds had 1, 5, 0, 0, 0 and 1 such unlockings. None of those changed its story, so the link to the two odd runs is inferred.

**The fix.** The simulator knows a lock by its file's path, which the seed decides. The product was not at fault.
