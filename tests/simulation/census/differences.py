"""Says why the chooser and the leader differ about one restore."""

from simulation.census.chooser import RETURN_SECONDS, Wait
from simulation.census.shadow import shadowed
from simulation.scenario import simulate

SAME, UNEXPLAINED = "the same step", "unexplained"
WRONG = "goes behind a held snapshot in silence", "takes a step that has failed"


def compare(aftermath, seed):
    with shadowed() as comparisons:
        simulate(seed, aftermath)
    return [(seed, kind_of(each), each) for each in comparisons]


def kind_of(each):
    first, leaders = each.first or (0, 0), each.leaders or (0, 0)
    if each.is_failed:
        return WRONG[1]
    if each.first_at and each.held and first < each.held and not (each.gives_up or _leaves_it_running(each)):
        return WRONG[0]
    if each.first_at and first == leaders:
        return SAME
    if each.is_apart and each.want == "commit":
        return "a reader with a coordinator of its own gets the last commit"
    if each.last == each.leaders:
        return "sooner, and the run then went on" if first < leaders else "sooner, and that step was then lost"
    if isinstance(each.last, Wait):
        if each.waited < RETURN_SECONDS and all(_is_new(host, each.last_launches) for host in each.last.hosts):
            return "still waits, for two seconds, since some agents are new"
        if any(part.is_damaged for launch in each.last_launches for part in _all_parts(launch)):
            return "still waits for a silent owner, where the leader gives up on its damaged mirror"
        if each.leader_waited >= each.waited + 1:
            return "still waits, where the leader has counted earlier restarts' time"
        if any(_has_no_witness(launch) for launch in each.last_launches):
            return "still waits, since the record does not say who mirrors whom"
        if not any(
            answer.mark in launch.sequences for launch in each.last_launches for answer in launch.answers.values()
        ):
            return "still waits for two silent domains, where only the leader knows that nothing later was held"
        return UNEXPLAINED
    last = each.last or (0, 0)
    if last < leaders and any(launch.is_running and launch.epoch == leaders[0] for launch in each.last_launches):
        return "earlier, since a live job's hosts have yet to hear an outcome"
    if last < leaders and any(launch.epoch == leaders[0] and _lacks_a_host(launch) for launch in each.last_launches):
        return "earlier, since the leader offers a snapshot whose only holder of a part has just gone"
    if last > leaders and not _is_marked(last, each.last_launches):
        return "later, since the leader passes over a complete snapshot that is not held"
    return UNEXPLAINED


def _leaves_it_running(each):
    return each.want != "held" and any(launch.is_running for launch in each.launches if launch.epoch == each.held[0])


def _is_new(host, launches):
    return any(host in launch.answers and not launch.answers[host].remembers for launch in launches)


def _lacks_a_host(launch):
    return sum(answer.remembers for answer in launch.answers.values()) < len(launch.domains)


def _has_no_witness(launch):
    return not any(answer.remembers for answer in launch.answers.values())


def _is_marked(name, launches):
    (launch,) = (each for each in launches if each.epoch == name[0])
    marks = {answer.mark for answer in launch.answers.values()}
    return any(part.step == name[1] and part.sequence in marks for part in _all_parts(launch))


def _all_parts(launch):
    return (part for answer in launch.answers.values() for part in answer.parts)
