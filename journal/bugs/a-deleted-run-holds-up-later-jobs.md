# After a run's folder is deleted, `shardline run` of another run does not exit

An independent tester found it on real processes. The [fix for an absent folder](an-absent-folder-ends-the-job.md) had caused it.

**How it shows.** A run is deleted with `rm -rf` while its job has a snapshot, and the job is killed. A job of another run then commits and closes on that host, and `shardline run` waits for 600 s.

**Cause.** An absent run is an outage, so the dead launch had no leader and might always yet commit. A stop waited for every such launch.

**Fix.** A stop does not wait for an earlier job whose run is absent from a store that is there. It moves that job's snapshots to the spill folder, and the files stay for a restart. If the folder does not take them, it waits as before. A job is earlier if a worker of another run has come since its own left, or if the agent has only found its files.

To excuse every absent run would be simpler. But a folder that is away for a moment as its own job ends would then leave a held snapshot on a disk that may go with the pod.

**Cost.** Such a stop takes a second or two more, and the time to write the snapshot. With no later job, it still waits until its deadline.

**Test.** `test_a_stop_after_a_later_job_spills_the_snapshot_of_an_absent_run_and_does_not_wait_for_it` in `tests/integration/save/test_local_folder.py`.
