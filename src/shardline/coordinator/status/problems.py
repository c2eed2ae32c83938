"""The words in which a coordinator says why the store does not serve, and what to do. docs/operations.md lists them."""

from collections.abc import Sequence

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.voters.majority import majority_of, recovery_quorum_of
from shardline.format.records import SaveId
from shardline.limits import MIB
from shardline.protocol.node_api import DiskFaultKind, SetAside
from shardline.protocol.operator_api import Problem, RefusedInfo

_NAMES_SHOWN = 8
_SEE_THE_LOG = "If it lasts, see that coordinator's log."
_START_THE_NODES = "Start the nodes that are down, or mend the network between them and the leader."
_MEND_THE_VOTERS = (
    "Start those nodes, or mend their disks or the network. If they or their disks are gone for good, "
    "`shardline recover --force` goes on without them. That loses no commit, unless the catalog has lost it too."
)
_MAKE_ROOM = "Remove old steps with `shardline rm`, release kept ones with `shardline keep --undo`, or add nodes."
_SHRINK_THE_RECORD = (
    "Remove old steps with `shardline rm`, and keep fewer with a lower `keep_last`. Or go on under a new run's name."
)


def catalog_unavailable(coordinator: str, error: str) -> Problem:
    return Problem(
        "catalog_unavailable",
        f"The coordinator at {coordinator} cannot read the catalog: {_sentence(error)}",
        "Start etcd's members until a majority runs, and any that they wait for. Check that this coordinator reaches "
        "them at its --etcd. If those members are gone for good, start an empty etcd and run `shardline recover`. "
        "Without etcd, check the disk under the coordinator's --dir.",
    )


def catalog_refuses_writes(coordinator: str, error: str) -> Problem:
    return Problem(
        "catalog_refuses_writes",
        f"The coordinator at {coordinator} can read the catalog, but its last write failed: {_sentence(error)}",
        "Check whether the catalog's disks are full or busy, and whether etcd has raised a NOSPACE alarm.",
    )


def catalog_slow(coordinator: str, seconds: float) -> Problem:
    return Problem(
        "catalog_slow",
        f"The catalog has kept the coordinator at {coordinator} waiting for {seconds:.1f} s.",
        "Check that all of etcd's members run, and give the catalog disks that nothing else keeps busy.",
    )


def leader_silent(standby: str, leader: str, error: str) -> Problem:
    return Problem(
        "leader_silent",
        f"The standby at {standby} does not find the leader, {leader}, at work: {_sentence(error)}",
        "A standby takes over within seconds from a leader that is dead or paused. If it lasts, mend the network "
        "between the two, or correct the leader's --advertise.",
    )


def coordinator_refused(coordinator: str, refusal: str) -> Problem:
    """A refusal is one sentence of cause, and then the remedy."""
    cause, _, remedy = refusal.partition(". ")
    return Problem("coordinator_refused", f"The coordinator at {coordinator} is refused: {cause}.", remedy)


def term_failed(coordinator: str, error: str) -> Problem:
    cause = f"The coordinator at {coordinator} was elected, and could not go on leading: {_sentence(error)}"
    return Problem("term_failed", cause, _SEE_THE_LOG)


def starting(coordinator: str, doing: str) -> Problem:
    return Problem("starting", f"The coordinator at {coordinator} is {doing}.", f"Wait a few seconds. {_SEE_THE_LOG}")


def waiting_for_first_nodes(heard: int, expected: int, refused: Sequence[RefusedInfo]) -> Problem:
    return Problem(
        "waiting_for_nodes",
        f"The catalog is empty. To learn whether the store is new or the catalog lost, the leader waits for {expected} "
        f"storage nodes, and has heard from {heard}.{_list_refused(refused)}",
        "Start the nodes, with this coordinator in their --store. If the store has fewer, lower the coordinator's "
        "--nodes. If the catalog was lost and some nodes are gone for good, run `shardline recover --force`.",
    )


def strangers_at_first_start(nodes: Sequence[NodeState]) -> Problem:
    return Problem(
        "waiting_for_nodes",
        f"The catalog is empty, but {_some([f'{node.name} at {node.address}' for node in nodes], ', ')} has a store's "
        "records. Those disks are too few to show that it is this store.",
        "If they are another store's, stop those nodes or empty their folders. If this store's catalog was lost, start "
        "its other nodes and run `shardline recover`. If the others are gone, stop the empty ones and add --force.",
    )


def cut_off(nodes: Sequence[NodeState], refused: Sequence[RefusedInfo]) -> Problem:
    cause = f"The leader reaches no storage node.{_list_down(nodes)}{_list_refused(refused)}"
    return Problem("waiting_for_nodes", cause, _START_THE_NODES)


def waiting_for_voters(voters: int, lacking: Sequence[NodeState], refused: Sequence[RefusedInfo]) -> Problem:
    cause = f"The leader cannot begin without {_majority(voters)}.{_list_lacking(lacking)}{_list_refused(refused)}"
    return Problem("waiting_for_nodes", cause, _MEND_THE_VOTERS)


def outdated_voters(names: Sequence[str], lacking: Sequence[NodeState], refused: Sequence[RefusedInfo]) -> Problem:
    cause = (
        f"None of the voters {_some(names, ', ')} knows the last leader, so one has an old disk, or the catalog is a "
        "clone's. The leader waits for another voter, or for `shardline recover --force`."
    )
    return Problem("waiting_for_nodes", f"{cause}{_list_lacking(lacking)}{_list_refused(refused)}", _MEND_THE_VOTERS)


def disks_from_a_backup(run: str) -> Problem:
    return Problem(
        "waiting_for_nodes",
        f"Most voters lack a change of run {run!r} that deletes a step, and no newer step can be read, so their disks "
        "may come from a backup. Nothing is served or deleted meanwhile.",
        "Start any node that is down. To go back to the backup, stop the store, replace the newer disks with empty "
        "ones, start it on an empty catalog, and run `shardline recover --force`. To give the backup up, run "
        "`shardline recover`, read which steps it would delete, and agree with `shardline recover --yes`. If a voter's "
        "disk is empty, both need --force.",
    )


def no_majority(voters: int, lacking: Sequence[NodeState]) -> Problem:
    cause = f"Commits and restores wait for {_majority(voters)}.{_list_lacking(lacking)}"
    return Problem("too_few_witnesses", cause, _MEND_THE_VOTERS)


def no_spare_voter(voters: int, lacking: Sequence[NodeState]) -> Problem:
    return Problem(
        "no_spare_voter",
        f"Commits and restores need {_majority(voters)}, so one more loss would stop them.{_list_lacking(lacking)}",
        "Start, mend or drain those nodes." if lacking else "Add a node in another failure domain.",
    )


def recovery_waits(voters: int, lacking: Sequence[str]) -> str:
    return (
        f"no word from {_some(lacking, ', ') or 'any voter'}, so the last commits may be unknown. Recovery needs "
        f"{recovery_quorum_of(voters)} of the {voters} voters, with disks that have their records and take writes. "
        "Start them, or give them up with --force"
    )


def records_set_aside(node: str, records: Sequence[SetAside]) -> Problem:
    return Problem(
        "records_set_aside",
        f"{node} had records that the catalog does not know, from before a recovery or from a clone of the store. It "
        f"has set them aside: {_some([f'aside/{each.file}' for each in records], ', ')}.",
        "That node keeps its fragments of their checkpoints. If nobody needs those, remove these files there.",
    )


def one_domain(domain: str) -> Problem:
    return Problem(
        "too_few_domains",
        f"All storage nodes are in one failure domain, {domain!r}, and no checkpoint would survive its loss, so the "
        "store commits none.",
        "Add a node on another machine. To run a store on one machine anyway, start each node with a --domain of its "
        "own.",
    )


def too_few_domains_up(nodes: Sequence[NodeState]) -> Problem:
    cause = f"Fewer than two failure domains have a node that is up, so saves fail.{_list_down(nodes)}"
    return Problem("too_few_domains", cause, _START_THE_NODES)


def disks_full(full: Sequence[NodeState]) -> Problem:
    names = _some([node.name for node in full], ", ")
    cause = f"Fewer than two failure domains have room, so saves fail. These nodes are full: {names}."
    return Problem("disks_full", cause, _MAKE_ROOM)


def too_few_disks_take_writes(sick: Sequence[NodeState]) -> Problem:
    names = _some([node.name for node in sick], ", ")
    cause = f"Fewer than two failure domains take writes, so saves fail. The disks of these nodes do not: {names}."
    if all(node.disk_fault and node.disk_fault.kind == "full" for node in sick):
        return Problem("disks_full", cause, _MAKE_ROOM)
    return Problem("too_few_domains", cause, "Mend or replace those disks, or add nodes. Saves resume by themselves.")


def sick_disk(name: str, kind: DiskFaultKind, trouble: str) -> Problem:
    replace = f"replace the disk, or run `shardline drain {name}`."
    if kind == "full":
        remedy = _MAKE_ROOM
    elif kind == "slow":
        remedy = f"If this lasts, {replace}"
    else:
        remedy = f"Read the kernel's log on that machine. Mend or {replace}"
    return Problem("sick_disk", _sentence(trouble), remedy)


def slow_node(name: str, blame: str) -> Problem:
    remedy = (
        f"Check the link and the load of {name}, and that every host reaches it. Restart it to have it used at once."
    )
    return Problem("slow_node", blame, remedy)


def unissued_folders(size: int, nodes: Sequence[str], saves: Sequence[SaveId]) -> Problem:
    folders = _some([f"saves/{save.run}/{save.serial}" for save in saves], ", ")
    return Problem(
        "unissued_folders",
        f"{size / MIB:,.1f} MiB on {_some(nodes, ', ')} lie in folders that the catalog never issued: {folders}.",
        "Nothing deletes them, since they may be checkpoints whose records were lost. If you are sure that nobody "
        "needs them, remove them by hand. The nodes can keep running.",
    )


def no_room_for_another(run: str, size: int, with_parity: int, free: int) -> Problem:
    cause = (
        f"The nodes have {free // MIB:,} MiB free, and the last checkpoint of run {run!r} has {size // MIB:,} MiB, "
        f"or {with_parity // MIB:,} MiB with its parity. Retention makes room only after a commit, so the next save "
        "will fail, or have less redundancy."
    )
    return Problem("disks_full", cause, _MAKE_ROOM)


def record_full(run: str) -> Problem:
    return Problem("large_record", f"The record of run {run!r} has grown too large for etcd.", _SHRINK_THE_RECORD)


def bad_inode(name: str, save: SaveId) -> Problem:
    cause = (
        f"The file system of {name} is damaged at or in saves/{save.run}/{save.serial}, so repair cannot write there."
    )
    return Problem("sick_disk", cause, f"Stop {name}, run `fsck` on its disk, and start it again.")


def drain_waits(name: str) -> Problem:
    cause = (
        f"A drain waits for {name}, whose disk takes no writes, and which may be in the middle of deleting its copy "
        "of a fragment in favour of the draining node's."
    )
    return Problem("drain_waits", cause, f"Mend the disk of {name}, or drain that node too.")


def drain_waits_for_voters(name: str, lacking: Sequence[NodeState]) -> Problem:
    cause = f"The drain of {name} waits, since the other voters would have no majority.{_list_lacking(lacking)}"
    return Problem("drain_waits", cause, "Start, mend or drain those nodes.")


def large_record(run: str, checkpoints: int, share: float) -> Problem:
    cause = (
        f"With its {checkpoints:,} checkpoints, a commit of run {run!r} takes {share:.0%} of what a record may have in "
        "etcd. Beyond that the run's saves fail."
    )
    return Problem("large_record", cause, _SHRINK_THE_RECORD)


def unreadable(runs: Sequence[str], nodes: Sequence[NodeState]) -> Problem:
    return Problem(
        "unreadable",
        f"Too many fragments are out of reach to restore some checkpoints of {_some(runs, ', ')}.{_list_down(nodes)}",
        "Start any node whose disk is intact. `shardline ls` shows which steps can be restored. "
        "Give up a step that is lost for good with `shardline rm --lost`.",
    )


def _list_down(nodes: Sequence[NodeState]) -> str:
    down = [f"{node.name} ({node.why_down or 'not asked yet'})" for node in nodes if not node.up]
    return f" {len(down)} of {len(nodes)} nodes are down: {_some(sorted(down), ', ')}." if down else ""


def _majority(voters: int) -> str:
    return f"{majority_of(voters)} of the {voters} voters"


def _list_lacking(nodes: Sequence[NodeState]) -> str:
    def why(node: NodeState) -> str:
        if not node.up:
            return f"down: {node.why_down or 'not asked yet'}"
        return "has not caught up" if node.can_store_records else "cannot write"

    return f" Lacking: {_some([f'{node.name} ({why(node)})' for node in nodes], ', ')}." if nodes else ""


def _list_refused(refused: Sequence[RefusedInfo]) -> str:
    return _some([f" {each.name} at {each.address} is refused: {each.reason}" for each in refused], "")


def _some(names: Sequence[str], separator: str) -> str:
    rest = len(names) - _NAMES_SHOWN
    return separator.join(names[:_NAMES_SHOWN]) + (f" and {rest} more" if rest > 0 else "")


def _sentence(text: str) -> str:
    return text.rstrip(".") + "."
