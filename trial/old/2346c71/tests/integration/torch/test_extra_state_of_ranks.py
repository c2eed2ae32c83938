"""Ranks may have different parts of one module's extra state."""

import copy
import secrets
from typing import Any
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from harness import Cluster
from torch_ranks import on_ranks

from integration.torch.test_torch_resuming import Logging
from shardline import InvalidInputError, NotFoundError
from shardline.torch import Checkpointer


def module_with(extra: Any) -> Logging:
    module = Logging(extra, copy.copy)
    del module.weight, module.bias
    return module


def keep_it_on_one_rank(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"m": module_with(saved := None if ckpt.rank else {"tokens": 4096})})
        ckpt.restore({"m": (fresh := module_with(None if ckpt.rank else {"tokens": 0}))})
    assert fresh.extra == saved


def test_a_dict_comes_back_though_another_rank_has_saved_none(healthy: Cluster) -> None:
    on_ranks(healthy, 2, keep_it_on_one_rank, secrets.token_hex(8))


def keep_empty_dicts(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"own": module_with({ckpt.rank: {}}), "same": module_with({"a": {}})})
        ckpt.restore(state := {"own": module_with({ckpt.rank: {}}), "same": module_with(None)})
    assert [each.extra for each in state.values()] == [{ckpt.rank: {}}, {"a": {}}]


def test_a_rank_keeps_its_own_form_of_empty_dicts(healthy: Cluster) -> None:
    on_ranks(healthy, 2, keep_empty_dicts, secrets.token_hex(8))


def save_all(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {name: module_with({"0": 1, "1": 2}) for name in ("divided", "grown", "partly grown")})


def resume_on_two(store: str, run: str, options: dict[str, Any]) -> None:
    own, whole = str(rank := dist.get_rank()), {"0": 1, "1": 2}
    fresh = {"divided": {own: 0}, "grown": {"0": 0}, "partly grown": {"0": 0} if rank else {}}
    with Checkpointer(store, run, **options) as ckpt:
        ckpt.restore(state := {name: module_with(extra) for name, extra in fresh.items()})
    assert [each.extra for each in state.values()] == [{own: whole[own]}, whole, whole]


@pytest.mark.parametrize("options", [{}, {"launch": "second"}, {"read_only": True}], ids=str)
def test_more_ranks_divide_the_keys_that_one_has_saved(healthy: Cluster, options: dict[str, Any]) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_on_two, run, options)


def resume_with_other_forms(store: str, run: str) -> None:
    own = str(dist.get_rank())
    with Checkpointer(store, run) as ckpt, ckpt.pin() as pinned:
        assert pinned
        ckpt.fill(pinned, {"grown": module_with({"0": 0})})
        module = module_with({own: torch.empty(0), f"new {own}": 5})
        ckpt.fill(pinned, {"divided": module}, missing="skip")
    assert module.extra == {own: int(own) + 1, f"new {own}": 5}


def test_divided_keys_may_have_other_forms_and_new_neighbours_in_a_second_fill(healthy: Cluster) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_with_other_forms, run)


def resume_one_after_the_other(store: str, run: str) -> Any:
    with Checkpointer(store, run) as ckpt, mock.patch("shardline.torch.checkpointer._COMPARING_SECONDS_MAX", 0.5):
        for turn in range(2):
            if turn == ckpt.rank:
                ckpt.restore({"grown": (module := module_with({"0": 0}))})
            dist.barrier()
    return module.extra


def test_a_rank_does_not_wait_for_ever_for_one_that_is_in_a_collective(healthy: Cluster) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    assert on_ranks(healthy, 2, resume_one_after_the_other, run) == [{"0": 1, "1": 2}] * 2


def resume_without_a_group(store: str, run: str) -> None:
    with mock.patch.object(dist, "is_initialized", return_value=False):
        resume_on_two(store, run, {"launch": "second", "rank": dist.get_rank(), "world_size": 2})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The ranks cannot tell each other what they hold.")
def test_ranks_with_no_process_group_divide_the_keys_too(healthy: Cluster) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_without_a_group, run)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They do not compare on an unchanged world size.")
def test_as_many_ranks_as_before_divide_the_keys_too(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_on_two, run, {})


def round_trip(store: str, run: str, saved: list[Any], fresh: list[Any]) -> Any:
    """Each list has an extra state for each rank, and is empty if that half is left out."""
    with Checkpointer(store, run) as ckpt:
        if saved:
            ckpt.commit(1, {"m": module_with(saved[ckpt.rank]), "w": torch.ones(1)})
        if not fresh:
            return None
        try:
            ckpt.restore({"m": (module := module_with(fresh[ckpt.rank]))})
        except (InvalidInputError, NotFoundError):
            return "refused"
    return module.extra


def test_ranks_may_build_the_same_empty_dicts_in_any_order(healthy: Cluster) -> None:
    saved: list[Any] = [{"a": {}, "b": {}}, {"b": {}, "a": {}}]
    assert on_ranks(healthy, 2, round_trip, secrets.token_hex(8), saved, [{}, {"a": {"seen": 5}}]) == saved


def test_different_empty_dicts_come_back_into_other_forms(healthy: Cluster) -> None:
    saved: list[Any] = [{"a": {}}, {"b": {}}]
    assert on_ranks(healthy, 2, round_trip, secrets.token_hex(8), saved, [{}, {"b": {"seen": 5}}]) == saved


def round_trips(store: str, run: str, cases: list[tuple[list[Any], list[Any]]]) -> list[Any]:
    return [round_trip(store, f"{run}-{number}", *case) for number, case in enumerate(cases)]


def test_so_do_they_beside_a_rank_that_has_saved_less(healthy: Cluster) -> None:
    cases: list[tuple[list[Any], list[Any]]] = [
        ([{"a": {}}, {}], [None, {"c": {"seen": 5}}]),
        ([{"a": {}}, None], [{}, {}]),
        ([{"a": {}}, {"a": {}, 7: {"b": {}}}], [{"a": {}}, {"a": {}}]),
    ]
    by_rank = on_ranks(healthy, 2, round_trips, secrets.token_hex(8), cases)
    assert list(map(list, zip(*by_rank, strict=True))) == [saved for saved, _ in cases]


def test_ranks_that_have_changed_roles_or_number_keep_the_empty_dicts_that_they_have(healthy: Cluster) -> None:
    saved: list[Any] = [{"a": {}, "b": {}}, {"c": {}, "d": {}}]
    fresh: list[Any] = [{"a": {}, "c": {}}, {"b": {}, "d": {}}]
    assert on_ranks(healthy, 2, round_trip, run := secrets.token_hex(8), saved, fresh) == fresh
    assert on_ranks(healthy, 1, round_trip, run, [], [whole := saved[0] | saved[1]]) == [whole]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The ranks may as well have changed roles.")
def test_a_rollback_takes_back_an_empty_dict_that_another_rank_has_saved(healthy: Cluster) -> None:
    saved: list[Any] = [{"a": {}}, {"b": {}}]
    assert on_ranks(healthy, 2, round_trip, secrets.token_hex(8), saved, [saved[0] | saved[1]] * 2) == saved


def test_a_divided_key_may_have_become_a_branch_or_a_leaf(healthy: Cluster) -> None:
    saved = {"0": {"loss": 1}, "1": None, "best": {"loss": 3}, "notes": {"0": 4}}
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [saved], [])
    fresh = [{"0": None, "best": {"loss": 0}, "notes": {"0": 0}}, {"1": {"loss": 0}, "best": None, "notes": {}}]
    assert on_ranks(healthy, 2, round_trip, run, [], fresh) == [
        {"0": {"loss": 1}, "best": {"loss": 3}, "notes": {"0": 4}},
        {"1": None, "best": {"loss": 3}, "notes": {}},
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The first rank's dict may as well have grown.")
def test_a_rank_keeps_to_its_keys_beside_one_that_holds_them_all(healthy: Cluster) -> None:
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [whole := {"0": 1, "1": 2}], [])
    assert on_ranks(healthy, 2, round_trip, run, [], [{"0": 0}, {"0": 0, "1": 0}]) == [{"0": 1}, whole]


def fill_once_more_on_one_rank(store: str, run: str, first: str = "w") -> Any:
    with Checkpointer(store, run) as ckpt, ckpt.pin() as pinned:
        assert pinned
        if ckpt.rank == 0:
            ckpt.fill(pinned, {first: torch.zeros(1)}, missing="raise" if first == "w" else "skip")
        ckpt.fill(pinned, {"m": (module := module_with({str(ckpt.rank): 0}))})
    return module.extra


def test_one_rank_may_fill_other_entries_first(healthy: Cluster) -> None:
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [{"0": 1, "1": 2}], [])
    assert on_ranks(healthy, 2, fill_once_more_on_one_rank, run) == [{"0": 1}, {"1": 2}]


def fill_the_model_once_more_on_one_rank(store: str, run: str) -> Any:
    with mock.patch("shardline.torch.checkpointer._COMPARING_SECONDS_MAX", 0.5):
        return fill_once_more_on_one_rank(store, run, "m.weight")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The first rank seems to have said that it holds no key.")
def test_one_rank_may_fill_another_entry_of_the_model_first(healthy: Cluster) -> None:
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [{"0": 1, "1": 2}], [])
    assert on_ranks(healthy, 2, fill_the_model_once_more_on_one_rank, run) == [{"0": 1}, {"1": 2}]


def fill_on_two_ranks_of_three(store: str, run: str) -> Any:
    with Checkpointer(store, run) as ckpt, mock.patch("shardline.torch.checkpointer._COMPARING_SECONDS_MAX", 0.5):
        module = module_with({str(ckpt.rank): 0})
        with ckpt.pin() as pinned:
            assert pinned
            ckpt.fill(pinned, {"m": module} if ckpt.rank < 2 else {"w": torch.zeros(1)})
    return module.extra


def test_a_rank_may_fill_only_other_entries(healthy: Cluster) -> None:
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [{"0": 1, "1": 2}], [])
    assert on_ranks(healthy, 3, fill_on_two_ranks_of_three, run)[:2] == [{"0": 1}, {"1": 2}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A restore uses no outline if the ranks saved several.")
def test_parts_that_ranks_have_saved_may_have_grown(healthy: Cluster) -> None:
    saved = [{str(rank): {"tokens": 1, "history": [torch.ones(1)]}} for rank in range(2)]
    fresh = [{str(rank): {"tokens": 0, "history": []}} for rank in range(2)]
    assert "refused" not in on_ranks(healthy, 2, round_trip, secrets.token_hex(8), saved, fresh)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The empty dict is taken for one that has yet to grow.")
def test_a_rank_may_have_an_empty_dict_in_place_of_another_s_part(healthy: Cluster) -> None:
    saved = [{"0": {}, "1": {}, str(rank): {"tokens": 1}} for rank in range(2)]
    fresh = [{"0": {}, "1": {}, str(rank): {"tokens": 0}} for rank in range(2)]
    assert on_ranks(healthy, 2, round_trip, secrets.token_hex(8), saved, fresh) == saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The None may as well be the rank's own first value.")
def test_a_rank_gets_no_copy_of_a_part_for_which_it_has_none(healthy: Cluster) -> None:
    on_ranks(healthy, 1, round_trip, run := secrets.token_hex(8), [{"0": {"tokens": 1}, "1": {"tokens": 1}}], [])
    fresh = [{"0": None, "1": None, str(rank): {"tokens": 0}} for rank in range(2)]
    own = [{"0": None, "1": None, str(rank): {"tokens": 1}} for rank in range(2)]
    assert on_ranks(healthy, 2, round_trip, run, [], fresh) == own
