"""Floating-point values of all kinds, and the figures that NumPy gives for them."""

import sys

import numpy as np
import pytest


def odd_values(rng, dtype, count, share):
    """Ordinary numbers of some scale, with about that share of NaNs and infinities, as far as the dtype has them."""
    values = rng.standard_normal((count, 2)) * rng.choice([1e-3, 0.1, 1.0, 3.0])
    is_odd = rng.random(values.shape) < share
    values[is_odd] = rng.choice([np.nan, np.inf, -np.inf], is_odd.sum())
    with np.errstate(all="ignore"):
        if "complex" in np.dtype(dtype).name:
            return values.view(np.complex128)[:, 0].astype(dtype)
        return (abs(values[:, 0]) if str(dtype).endswith("fnu") else values[:, 0]).astype(dtype)


def assert_figures_of(array, figures):
    with np.errstate(all="ignore"):
        if array.dtype.kind not in "fc" or array.dtype.name not in np.sctypeDict or array.itemsize == 1:
            array = array.astype(np.complex128 if "complex" in array.dtype.name else np.float64)
        wide = array.astype(np.clongdouble if array.dtype.kind == "c" else np.longdouble).ravel()
        finite = abs(wide[np.isfinite(wide)])
        exact = finite.max(initial=0), np.sqrt((finite * finite).sum())
    largest, norm = (float(min(each, sys.float_info.max)) for each in exact)
    assert (figures.nans, figures.infinities) == (np.isnan(wide).sum(), np.isinf(wide).sum())
    assert figures.largest == pytest.approx(largest, rel=1e-15 * (wide.dtype.kind == "c" or array.itemsize > 8), abs=0)
    assert figures.norm == pytest.approx(norm, rel=2e-6, abs=0)
