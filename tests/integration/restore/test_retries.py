"""After a restore has raised on a rank, its next one waits for all ranks."""

import contextlib
import secrets
from concurrent.futures import wait

import numpy as np
import pytest
from harness import PATIENCE, in_background, tensor_of

from shardline import NotFoundError, ShardlineError, UnavailableError


def restore(ckpt, name="w", step=None):
    return ckpt.restore({name: np.zeros_like(tensor_of(1))}, step)


@contextlib.contextmanager
def after_an_error_on(store, failing, **options):
    """Yield two readers, of which the others have step 1. Step 2 has been committed since."""
    with store.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
        with store.launch(run, 2, site="reader", read_only=True, **options) as readers:
            for ckpt in readers.ranks:
                with pytest.raises(ShardlineError) if ckpt.rank in failing else contextlib.nullcontext():
                    assert restore(ckpt, "mistyped" if ckpt.rank in failing else "w") == 1
            job.commit(2)
            yield readers


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("store", ["healthy", "hosted_folder"])
def test_a_rank_that_tries_again_alone_raises(request, store, hosts):
    with after_an_error_on(request.getfixturevalue(store), [0], hosts=hosts) as readers:
        readers.ranks[0]._chooser._timeout = 2
        for _ in range(2):
            with pytest.raises(UnavailableError, match=r"lacks rank 1\. After an error, all ranks"):
                restore(readers.ranks[0])


@pytest.mark.parametrize("failing", [[0], [0, 1]])
def test_it_gets_the_step_of_the_others_once_they_ask_and_then_waits_no_more(healthy, failing):
    with after_an_error_on(healthy, failing) as readers:
        first, second = readers.ranks
        retry = in_background(lambda: restore(first))
        assert not wait([retry], 1).done
        assert (restore(second), retry.result(PATIENCE)) == (2, 2)
        assert (restore(first), restore(second)) == (2, 2)


def test_a_description_that_has_raised_counts_too(healthy):
    with after_an_error_on(healthy, []) as readers:
        readers.ranks[0]._chooser._timeout = 2
        for ckpt in readers.ranks:
            with pytest.raises(NotFoundError):
                ckpt.describe(7)
        with pytest.raises(UnavailableError, match="lacks rank 1"):
            readers.ranks[0].describe()
