"""A launch that may save has joined, and has made no call since, as while it builds its model."""

from simulation.programs import Action
from simulation.serverless.story import tell


def test_it_holds_up_no_reader():
    async def script(story):
        await story.commit(hosts=["host0"])
        story.job(Action("restore", 9999), hosts=["host1"])
        reader = story.job(Action("restore", 3), hosts=["host2"], read_only=True)
        await story.finish(reader, 6)
        assert story.restored(reader) == [1]

    tell(script, hosts=3)
