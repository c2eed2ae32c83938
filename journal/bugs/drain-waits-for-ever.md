# A drain waited for ever without saying why

**How it showed.** The only places for a draining node's fragments were two full disks that held the same fragment. Repair had no job, `status` counted nothing as waiting for a node, and `drain` went on hoping (`drain_waits_for_ever`). The review of 9c4015d found it.

**Cause.** `FragmentMap.unplaceable` counted each copy of a fragment as a filled place.

**Fix.** For a segment with duplicates it counts the copies that repair itself takes to be in place. `drain` then gives the reason and exits with 6, as commands.md says.

**Test.** `test_a_second_copy_on_a_full_disk_is_no_place_for_another_fragment` in `tests/unit/test_duplicates.py`. The oracle of `test_a_fragment_map_agrees_with_plain_lists` had the same mistake. For a segment with duplicates it now counts the copies that are in place, which that test checks by brute force, and it still demands equality.

**Cost.** None.
