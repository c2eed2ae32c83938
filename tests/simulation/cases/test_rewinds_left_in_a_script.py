"""A script that still rewinds at its start is restarted. It must not discard what it has done since."""

import asyncio

from open_bugs import beside_a_control, demand

from simulation.programs import Action
from simulation.serverless.story import tell


@beside_a_control("verb", "save", "snapshot", reason="Only a commit bars a second rewind to one step.")
def test_a_second_rewind_is_refused_once_the_job_has_made_progress(verb):
    async def script(story):
        await story.commit(2, keep_last=9)
        job = story.job(Action("rewind", step=1), Action(verb), Action(verb, 9999), keep_last=9)
        await story.until(lambda: job.outcomes, 30, "its first step")
        assert job.outcomes[0] in ("committed", "held")
        again = story.job(Action("rewind", step=1), keep_last=9)
        assert await again.changed.until(lambda: again.is_over, 60)
        await asyncio.sleep(1)
        demand("Take the rewind out" in str(again.errors), "The restart has discarded the held snapshot.")

    tell(script)
