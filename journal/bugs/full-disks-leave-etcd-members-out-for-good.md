# After etcd's disks had been full, its members never started again

**How it showed.** A tester of the fixes to the catalog filled the members' disks during a save. Two members called themselves damaged, and the store stayed down after room was made.

**Cause.** The trial of etcd on a member's directory, which was itself a recent fix, was made only once.

**Fix.** A damaged member repeats the trial every 3 s while it waits for the others, and `status` asks whether its disk is full. A trial's sockets are removed after it, or the next would fail on them. To the others, a member that passes looks like one that has restarted.

The refusal of a directory that does not list the members now advises emptying that one directory. It advises emptying all only if all are refused.

**Tests.** `test_members_whose_etcd_could_not_start_for_a_while_try_again` and `test_the_refusal_of_one_directory_advises_emptying_only_that_one` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** A damaged member logs each failed trial.
