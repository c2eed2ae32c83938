"""From the hosts' packed layouts to a plan and its index. A process that plans imports only this, and starts sooner."""

from contextlib import suppress

from shardline.errors import InvalidInputError
from shardline.format.manifest import Index, build_index
from shardline.format.tables import unpack_host_layouts
from shardline.plan.copies import CopyCheck
from shardline.plan.save import UploadAssignment, plan_save


def plan_layouts(layouts: list[bytes]) -> tuple[list[UploadAssignment], CopyCheck, Index, int]:
    """Also return the number of tensors."""
    plan = None
    with suppress(InvalidInputError):
        plan = plan_save(unpack_host_layouts(layouts), joins=True)
    # Only the boxes as the ranks hold them can tell a mistake from a copy, and say which ranks have made it.
    plan = plan or plan_save(unpack_host_layouts(layouts))
    return plan.assignments, plan.copy_check, build_index(plan.tensors, plan.chunks), len(plan.tensors)
