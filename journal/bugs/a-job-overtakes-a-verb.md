# A job overtook `flush` and `rewind`

An independent tester saw the first of these, and found the others by reading.

| How it showed | Cause | Fix |
|---|---|---|
| `flush` raised "Launch is fenced" if a restart took over meanwhile, though that job had a newer snapshot. If the takeover came before the census was final, it returned with nothing committed. | It waited only for the launches that it had found at first. | Once a launch that it waits for can commit no more, and another has work, it begins again with that one. |
| `rewind RUN sound` could make a step with NaNs the latest. | It finds the step and rewinds in two requests, and the job can save that step again between them. | The rewind itself refuses a step with NaNs, and says to try again. |

**Cost.** Such a `flush` also waits for the restart's commit.

**Tests.** `tests/simulation/cases/test_verbs_overtaken.py`.
