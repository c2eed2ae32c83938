# `status --check` said that a healthy run could commit nothing

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** An evaluator without `read_only` had only restored, and lost its host. For about 40 s the check failed for a run whose job was committing.

**Cause.** A run is as safe as its worst launch, and the silence of any launch that could save was counted.

**Fix.** While the run's job has live workers, the silence of a launch that has not saved does not count. The message names the launch.

**Cost.** A restart whose hosts fall silent before its first save is not reported while the old job still runs.

**Test.** `test_a_job_is_not_at_risk_for_the_lost_host_of_a_launch_that_has_only_restored` in `tests/simulation/cases/test_status_at_risk.py`.
