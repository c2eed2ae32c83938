"""Merges the watches and the routine statuses of a group's hosts, and gives each host its share of the answer."""

from collections import Counter

import msgspec
from msgspec.structs import replace

from shardline.protocol.combiner_api import Passed
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply, Watch
from shardline.protocol.summaries import AlikeWatches, AllWatched, Summary, Watches, is_routine
from shardline.rpc.client import LeaderClient

_encode = msgspec.msgpack.Encoder().encode


async def watch(leader: LeaderClient, watches: list[Watch], held_seconds: float) -> list[Passed]:
    request = Watches(watches[0].launch, AlikeWatches.among(watches))
    reply = await leader.call(request, AllWatched, held_seconds)
    agents = (agent for each in request.kinds for agent in each.agents)
    partners, view = dict(zip(agents, reply.partners, strict=False)), reply.watched.view
    encoded, seen = (_encode(view), (view.session, view.version)) if view else (b"", None)
    return [
        Passed(
            _encode(replace(reply.watched, view=None, partners=partners.get(each.agent, []))),
            b"" if (each.session, each.version) == seen else encoded,
        )
        for each in watches
    ]


async def summarise(leader: LeaderClient, statuses: list[HostStatus]) -> list[Passed | None]:
    """Answer the routine ones, if the leader takes their summary. The others are left to go one by one."""
    times, session = Counter(each.agent for each in statuses), statuses[-1].abridged_for
    routine = [
        each for each in statuses if times[each.agent] == 1 and each.abridged_for == session and is_routine(each)
    ]
    if not routine or (reply := await leader.call(Summary.of(routine), HostStatusReply)).wants_whole:
        return [None] * len(statuses)

    def answer(status: HostStatus) -> Passed:
        own = [each.layout_digest for each in status.saves if each.layout_digest]
        return Passed(_encode(replace(reply, unknown_layouts=[each for each in own if each in reply.unknown_layouts])))

    answers = {each.agent: answer(each) for each in routine}
    return [answers.get(each.agent) for each in statuses]
