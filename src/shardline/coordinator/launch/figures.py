"""Joins the figures that the hosts have taken of their parts, and finds the tensors whose NaNs count."""

from collections.abc import Sequence

import numpy as np

from shardline.coordinator.launch.save import CachedPlan
from shardline.format.figures import pack_figures, unpack_figures
from shardline.format.manifest import names_of
from shardline.format.records import NaNs
from shardline.plan.patterns import Patterns
from shardline.protocol.coordinator_api import UploadResult
from shardline.state.names import beginnings


def join_figures(plan: CachedPlan, reports: Sequence[UploadResult]) -> tuple[bytes, NaNs | None]:
    """Return the figures as the manifest stores them. Each item has one uploader, so replicas count once."""
    if not all(each.figures for each in reports):
        return b"", None
    total = np.zeros((plan.tensor_count, 4))
    for share, report in zip(plan.assignments.values(), reports, strict=True):
        ours, theirs = total.take(share.tensors, axis=0), unpack_figures(report.figures, len(share.tensors))
        with np.errstate(over="ignore"):
            ours[:, :2] += theirs[:, :2]
            ours[:, 2], ours[:, 3] = np.maximum(ours[:, 2], theirs[:, 2]), np.hypot(ours[:, 3], theirs[:, 3])
        total[share.tensors] = ours
    excused = Patterns("may_be_nan", {pattern for each in reports for pattern in each.may_be_nan})
    found = names_of(plan.page_index, np.flatnonzero(total[:, 0]))
    names = [name for name in found if not (excused and any(each in excused for each in beginnings(name)))]
    return pack_figures(total), NaNs.among(names)
