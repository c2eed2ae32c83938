"""Partners follow from the racks: never the host's own, and as evenly loaded as the racks allow."""

from collections import Counter
from random import Random

import pytest

from shardline.errors import InvalidInputError
from shardline.plan.partners import MIRRORS_MAX, PARTNERS, choose_partners, crowded_rack
from shardline.rpc.racks import named_rack, slurm_switch


@pytest.mark.parametrize("seed", range(4))
def test_no_partner_is_in_the_host_s_rack_and_the_load_is_the_least_possible(seed: int) -> None:
    random = Random(seed)
    for _ in range(300):
        sizes = [random.choice([1, 2, 3, 5, 16]) for _ in range(random.randint(1, 5))]
        racks = [f"rack{at}" for at, size in enumerate(sizes) for _ in range(size)] + [""] * random.choice([0, 0, 3])
        random.shuffle(racks)
        crowded, partners = crowded_rack(racks), choose_partners(racks)
        assert bool(crowded) == (max(sizes) > MIRRORS_MAX * (len(racks) - max(sizes)))
        domains = [host if rack in ("", crowded) else rack for host, rack in enumerate(racks)]
        for host, chosen in enumerate(partners):
            outside = {other for other, domain in enumerate(domains) if domain != domains[host]}
            assert {*chosen} <= outside and len(chosen) == len({*chosen}) == min(PARTNERS, len(outside))
        if len(racks) > 1:
            largest, loads = max(Counter(domains).values()), Counter(chosen[0] for chosen in partners)
            assert max(loads.values()) == -(-largest // (len(racks) - largest))
            takers = [loads[host] for host, domain in enumerate(domains) if domains.count(domain) < largest]
            assert max(takers, default=0) - min(takers, default=0) <= 1


def test_without_racks_partners_are_half_the_job_apart() -> None:
    assert [chosen[0] for chosen in choose_partners([""] * 6)] == [3, 4, 5, 0, 1, 2]


@pytest.mark.parametrize(
    ("address", "pattern", "switch"),
    [
        ("spine.leaf3.gpu17", "switch.switch.node", "leaf3"),
        ("spine.leaf3.gpu17.lab.example", "switch.switch.node", "leaf3"),
        ("spine..gpu17", "switch.switch.node", "spine"),
        ("block4.gpu17", "block.node", "block4"),
        ("spine.leaf3.gpu17", "", "leaf3"),
        ("gpu17.lab.example", "node", ""),
        ("gpu17", "", ""),
        ("", "", ""),
    ],
)
def test_the_switch_next_to_the_node(address: str, pattern: str, switch: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", address)
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern)
    assert slurm_switch() == switch


def test_the_program_s_rack_goes_before_the_variable(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SHARDLINE_RACK", "r7\n")
    assert (named_rack(None), named_rack("r8")) == ("r7", "r8")
    monkeypatch.setenv("SHARDLINE_RACK", "")
    assert named_rack(None) == ""


@pytest.mark.parametrize("rack", ["", " ", 3, b"r", "a\nb", "r" * 256])
def test_a_rack_that_is_no_name_is_refused(rack) -> None:
    with pytest.raises(InvalidInputError, match="`rack` must be a name"):
        named_rack(rack)
