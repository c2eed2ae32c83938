# Following the deployment page

**The problem.** Every test starts its store with `shardline up`, as one user, on loopback, and with settings that are right. None of that holds for a new operator.

**How.** The shell blocks were cut out of `docs/deployment.md` and `docs/security.md` and run as they stand, but for host names, on eleven virtual machines of one core:
two coordinators, seven nodes and two training hosts, with etcd 3.4 on three of them. All was installed from the wheel, and ran as the users that the page names. A first pass had
one token and no TLS. The second, on 9d00322 and the first two fixes below, had a job token, TLS, and a second authority for etcd. A checkpoint was 134 MB. Each row is one try.

| Done | Seen |
|---|---|
| Steps 1 to 5, with all servers started at once | Two hosts saved, and one restored. The service's agent was the only one. |
| A worker in its own pid, mount, IPC and UTS namespaces, as in a pod (first pass) | It used the host's agent. |
| etcd emptied, and the token changed (first pass) | `ls` said to recover. `recover` found all three steps. |
| All disks filled (first pass) | The restore worked and the save failed, saying why. With room again, it committed. |
| A storage machine destroyed, the leader and both agents killed | The next job restored cold, and committed. `tolerates` was 1, and `verify` exited with 7. |
| A new machine under the dead one's name | Full margin after 4.5 s, and `verify` found all intact. |
| `drain` one of seven | Refused, with the reason: 5+2 needs all seven. With a node added it took 3.9 s, and left no fragment there. |
| `rm` with the job's token, and `ls` without TLS | Both refused, each with the reason. |

**What was wrong.**

- A node with a mistyped token logged nothing at all, and the page sends people to that log. By the code, nor did the leader log a node that it had never
  reached, as when a name does not resolve. Both now say why, once for each reason.
- The page needs agents that never exit, and `--idle-seconds inf` would also keep the last save in memory on an idle host. Hence `agent --stay`. This was found in writing the unit.
- `shardline bench --store` reads the nodes' counters, so it needs the operator's token, but said so only once it had begun.
- A standby's log was empty. It now says that it stands by.
- `status` called a disk 91% used where `df` said 56%, and `DiskFilling` would have fired. Blocks reserved for root had counted as used.

**Not done.** The machines did not boot with systemd. A script took `User`, `EnvironmentFile`, `StateDirectory` and `ExecStart` from the units, so their restarts and sandboxing
are untried, and no separate disk was mounted. Slurm and Kubernetes were not run.
