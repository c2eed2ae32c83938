"""Every change that a run's record can undergo. `Records.update` applies each in one catalog transaction.

    save:  open -> committed -> retired
                -> aborted

A save's bytes live exactly as long as its serial is in `live_serials`, and serials are never used again.

Joining and restoring change nothing for other launches. A launch takes the run over, and fences the older ones, only
when it opens a save or rewinds. Its first save must continue the run (`require_continuation`). It adopts their
snapshots, which can still commit until it holds one of its own, commits or rewinds. A snapshot that it has restored
from memory outlasts its held ones too.
"""

from shardline.coordinator.records.rules.branching import (
    add_branch,
    begin_branch,
    drop_branches,
    has_parent,
    is_needed,
    set_parent,
)
from shardline.coordinator.records.rules.following import awaited_by, next_held, stop_following
from shardline.coordinator.records.rules.keeping import drop_needless_twins, is_protected, require_may_keep, set_kept
from shardline.coordinator.records.rules.launches import (
    begin_launch,
    complete_launch,
    disown,
    find_launch,
    has_left_unsaved,
    is_over,
    is_void,
    may_commit,
    may_have_staged_work,
    may_hold_a_snapshot,
    may_return_with_a_snapshot,
    note_archive,
    outcomes,
    seniority,
    set_ended,
    successors,
    take_over_for_operator,
    why_fenced,
    writers,
)
from shardline.coordinator.records.rules.pins import (
    adoptable_snapshots,
    amend_pin,
    described_snapshot,
    find_held,
    firmly_pinned,
    note_silence,
    pin_anew,
    pin_restore,
    release_all_pins,
    release_pins,
    serial_of,
    settle_pin,
)
from shardline.coordinator.records.rules.plans import begin_plan, finish_plan, may_store_a_plan
from shardline.coordinator.records.rules.removal import (
    is_removed,
    loaders,
    may_have_left_work,
    remove_checkpoints,
    remove_run,
    require_no_snapshot_at_stake,
)
from shardline.coordinator.records.rules.rewinds import note_change, rewind, why_undone
from shardline.coordinator.records.rules.saves import (
    Intent,
    NotContinuingError,
    abort_save,
    accept,
    add_checkpoint,
    commit_save,
    note_held,
    open_save,
    replaced_by,
    require_continuation,
    require_replaceable,
)
from shardline.coordinator.records.rules.sparing import set_spared, spared_steps
from shardline.coordinator.records.rules.steps import (
    find_step,
    live_serials,
    open_serials,
    readable,
    require_step,
)

__all__ = [
    "Intent",
    "NotContinuingError",
    "abort_save",
    "accept",
    "add_branch",
    "add_checkpoint",
    "adoptable_snapshots",
    "amend_pin",
    "awaited_by",
    "begin_branch",
    "begin_launch",
    "begin_plan",
    "commit_save",
    "complete_launch",
    "described_snapshot",
    "disown",
    "drop_branches",
    "drop_needless_twins",
    "find_held",
    "find_launch",
    "find_step",
    "finish_plan",
    "firmly_pinned",
    "has_left_unsaved",
    "has_parent",
    "is_needed",
    "is_over",
    "is_protected",
    "is_removed",
    "is_void",
    "live_serials",
    "loaders",
    "may_commit",
    "may_have_left_work",
    "may_have_staged_work",
    "may_hold_a_snapshot",
    "may_return_with_a_snapshot",
    "may_store_a_plan",
    "next_held",
    "note_archive",
    "note_change",
    "note_held",
    "note_silence",
    "open_save",
    "open_serials",
    "outcomes",
    "pin_anew",
    "pin_restore",
    "readable",
    "release_all_pins",
    "release_pins",
    "remove_checkpoints",
    "remove_run",
    "replaced_by",
    "require_continuation",
    "require_may_keep",
    "require_no_snapshot_at_stake",
    "require_replaceable",
    "require_step",
    "rewind",
    "seniority",
    "serial_of",
    "set_ended",
    "set_kept",
    "set_parent",
    "set_spared",
    "settle_pin",
    "spared_steps",
    "stop_following",
    "successors",
    "take_over_for_operator",
    "why_fenced",
    "why_undone",
    "writers",
]
