# One user's `job.env` ran code in the other users' agents

**How it showed.** The owner of /etc/shardline/job.env added a `PYTHONPATH` to it, and that code ran in another user's agent (`job_env_runs_code_in_other_agents`). The review of 9c4015d found it.

**Cause.** Every instance of the agent's unit read that one file, and the guide gave it to one of the users.

**Fix.** Each user has a file /etc/shardline/job-USER.env, which the unit and the Slurm recipe read.

**Test.** `test_no_user_s_agent_reads_a_file_of_another_user` in `tests/integration/admin/test_recipes.py`. It reads the files, and does not run systemd.

**Cost.** An operator who installs the new unit must install that file for each user.
