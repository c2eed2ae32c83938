"""Neighbouring boxes share a range and its huge pages, and yet each is judged by its own pages alone."""

import mmap
import random
from ctypes import c_int64, c_void_p

import numpy as np
import pytest
from overlapping import SettledWatch, needs_watched_pages

from shardline import linux
from shardline.native.library import kernels, pointer_to
from shardline.native.pages import collapse_each
from shardline.worker.save import written
from shardline.worker.save.written import HUGE_PAGE_BYTES

pytestmark = needs_watched_pages

PAGE, SIZE = mmap.PAGESIZE, 4 * HUGE_PAGE_BYTES


class Memory:
    def __init__(self):
        self.mapping = mmap.mmap(-1, SIZE + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
        whole = np.frombuffer(self.mapping, np.uint8)
        self.offset = -whole.ctypes.data % HUGE_PAGE_BYTES
        self.bytes = whole[self.offset :][:SIZE]
        self.bytes.fill(1)
        self.places = self.bytes.ctypes.data + np.arange(0, SIZE, HUGE_PAGE_BYTES)

    def watch(self, starts, stops, change=lambda: None):
        """Return which boxes were watched, and the one that was found changed."""
        watch, starts = SettledWatch(), np.array(starts)
        try:
            _, watched = watch.begin(self.bytes.ctypes.data + starts, stops - starts)
            change()
            return (watched > 0).tolist(), watch.first_changed()
        finally:
            watch.close()


def boxes_of(rng):
    """Their gaps are smaller than a page, a few pages, or too wide to join."""
    starts, stops = [], [0]
    while (start := stops[-1] + rng.choice([0, 64, 3 * PAGE, 40 * PAGE])) < SIZE - 2 * PAGE:
        starts.append(start)
        stops.append(min(start + rng.randrange(2 * PAGE, HUGE_PAGE_BYTES), SIZE))
    return np.array(starts), np.array(stops[1:])


@pytest.mark.parametrize("when", ["before", "meanwhile"])
def test_writes_between_boxes_neither_fail_one_nor_hide_a_write_to_one(when):
    memory = Memory()
    for seed in range(60):
        starts, stops = boxes_of(rng := random.Random(seed))
        is_beside = np.ones(SIZE // PAGE, np.bool_)
        for first, stop in zip(pages := -(-starts // PAGE), stops // PAGE, strict=True):
            is_beside[first:stop] = False
        beside = [PAGE * page for page in np.flatnonzero(is_beside) if rng.random() < 0.3]
        number = rng.choice([None, rng.randrange(len(starts))])
        within = [] if number is None else [rng.randrange(PAGE * pages[number], stops[number] & -PAGE)]
        writes = rng.sample(beside + within, len(beside + within))

        def change(writes=writes):
            memory.bytes.put(writes, 2)
            if when == "meanwhile":
                collapse_each(memory.places, HUGE_PAGE_BYTES)

        if when == "before":
            collapse_each(memory.places, HUGE_PAGE_BYTES)
        watched, changed = memory.watch(starts, stops, change)
        # A box with a page that the kernel is just moving is not watched, and so is copied at once.
        assert changed == (number if number is not None and watched[number] else None), seed
        assert sum(watched) >= len(watched) / 2, seed


def test_only_quiet_pages_within_a_range_are_made_huge(monkeypatch):
    memory, asked = Memory(), []
    memory.mapping.madvise(mmap.MADV_NOHUGEPAGE)
    memory.mapping.madvise(mmap.MADV_DONTNEED)
    memory.bytes.fill(1)
    monkeypatch.setattr(written, "COLLAPSER", "none")
    monkeypatch.setattr(written, "start_daemon", lambda job, _: asked.extend(job.args[0].tolist()))
    busy = 5 * HUGE_PAGE_BYTES // 2
    found = memory.watch([64, busy + 64], [busy, SIZE], lambda: memory.bytes.put(busy, 2))
    assert found == ([True, True], None) and asked == memory.places[[1, 3]].tolist()


def test_a_gap_that_was_never_touched_leaves_the_boxes_watched():
    memory, middle = Memory(), SIZE // 2
    memory.mapping.madvise(mmap.MADV_DONTNEED, memory.offset + middle, PAGE)
    boxes = [0, middle + PAGE], [middle, SIZE]
    assert memory.watch(*boxes, lambda: memory.bytes.put([middle, SIZE - 1], 2)) == ([True, True], 1)


def test_a_second_watch_does_not_mark_a_written_page_again():
    memory, middle = Memory(), SIZE // 2

    def write_and_watch_around_it():
        memory.bytes[middle] = 2
        assert memory.watch([0, middle + PAGE], [middle, SIZE]) == ([False, False], None)

    assert memory.watch([middle], [middle + PAGE], write_and_watch_around_it) == ([True], 0)


@pytest.mark.parametrize("is_old_kernel", [False, True])
def test_only_private_memory_of_no_file_is_watched(is_old_kernel, monkeypatch):
    """Three mappings that touch are private, and a page of a shared file lies in the last."""
    if is_old_kernel:
        monkeypatch.setattr(written, "private_mappings", lambda *_: None)
    memory = Memory()
    memory.mapping.madvise(mmap.MADV_DONTDUMP, memory.offset + 2 * PAGE, PAGE)
    with open(linux.memfd_create("shared"), "wb", 0) as file:
        file.truncate(PAGE)
        assert not kernels.map_over(c_void_p(memory.bytes.ctypes.data + 8 * PAGE), c_int64(PAGE), file.fileno())
        others = [mmap.mmap(-1, PAGE), mmap.mmap(file.fileno(), PAGE, mmap.MAP_PRIVATE)]
    ranges = memory.bytes.ctypes.data + PAGE * np.array([(9, 12), (0, 5), (6, 10), (8, 9), (3, 8)])
    elsewhere = [(pointer_to(each), pointer_to(each) + PAGE) for each in others]
    starts, stops = np.array([*ranges, *elsewhere, (PAGE, 2 * PAGE), (1 << 60, 2 << 60)]).T
    runs = written._run_around(starts, stops, *written._private_mappings(starts, stops))
    assert np.flatnonzero(runs >= 0).tolist() == [0, 1, 4] and runs[0] != runs[1] == runs[4]
