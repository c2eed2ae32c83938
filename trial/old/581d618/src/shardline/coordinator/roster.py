"""Who the workers of a launch are. Pure, and rebuilt from what agents tell after a change of leader."""

from shardline.format.records import Launch
from shardline.plan.ranks import name_ranks
from shardline.wire.coordinator_api import Member


class Roster:
    def __init__(self) -> None:
        self.members: dict[int, Member] = {}
        self.departed: set[int] = set()
        self.broken = ""
        """A mistake among the first to join. There is no telling whose, so it fails them all."""
        self.digest: int | None = None
        """Set once every rank is there. Nobody is dropped after that."""

    def add(self, member: Member, launch: Launch) -> str:
        """Take in a member, or news of one. Return the reason if it does not belong."""
        holder = self.members.get(member.rank)
        is_holder = holder is not None and holder.nonce == member.nonce
        if member.left and not member.epoch and self.digest is None:
            if is_holder:
                del self.members[member.rank]
            return ""
        if not is_holder and not member.epoch and (problem := _misfit(member, launch, is_taken=holder is not None)):
            if self.digest is None and launch.roster is None:
                self.broken = self.broken or problem
            return problem
        self.members[member.rank] = member
        if member.left:
            self.departed.add(member.rank)
        if not is_holder and len(self.members) == launch.world_size and not self.broken:
            self.digest = sum(each.nonce for each in self.members.values()) % (1 << 63)
        return ""

    def why_refused(self, launch: Launch) -> str:
        """Why the members that have not been admitted never will be, if that is known."""
        if None not in (self.digest, launch.roster) and self.digest != launch.roster:
            return f"Launch {launch.token!r} has had other workers before. Each start needs a new `launch`."
        return self.broken

    def absent(self, launch: Launch) -> str:
        ranks = set(range(launch.world_size)) - self.members.keys()
        return name_ranks(ranks) if ranks else ""

    def have_finished_restore(self, number: int, launch: Launch) -> bool:
        everyone = self.members.values()
        return len(everyone) == launch.world_size and all(each.left or each.restores_done > number for each in everyone)

    def keep_last(self) -> int:
        """If the ranks disagree, err on the side of keeping."""
        return max(member.keep_last for member in self.members.values())


def _misfit(member: Member, launch: Launch, is_taken: bool) -> str:
    who = f"In launch {launch.token!r}, rank {member.rank}"
    if member.world_size != launch.world_size:
        return f"{who} has a world size of {member.world_size}, but another rank has world_size={launch.world_size}."
    if member.read_only != launch.read_only:
        return f"{who} has read_only={member.read_only}, but another rank has read_only={launch.read_only}."
    if is_taken:
        return f"{who} is a duplicate: two workers claim it. Each needs its own rank, and each start a new `launch`."
    return ""
