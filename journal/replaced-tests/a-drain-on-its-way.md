# An aftermath began while a drain was on its way

The simulator undid only the drains that the catalog had. One that the operator had interrupted could still be in a slow write, and then took a seat away during the aftermath. With another domain of three lost, the store was right to wait.

| Before | Now |
|---|---|
| The operator undid the drains that the catalog listed. | It undoes every drain that it has asked for, and the wait for [seats](seats-before-an-aftermath.md) ends only once each voter's undoing is answered. |

The store promises that no earlier request overtakes that one. This adds a condition, and removes none. `test_no_aftermath_begins_while_an_interrupted_drain_is_on_its_way_into_the_catalog` fails without it.

**Second reading.** A reader who did not write the change accepts it, by reading. No bound is wider. A store that wrongly refused to undo a drain would still fail, since "serving" needs a catalog with none.
