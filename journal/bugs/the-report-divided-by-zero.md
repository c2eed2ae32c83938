# `report` divided by zero

An independent tester of the operator's tools found it, in two runs of two.

**How it showed.** Commit a plain float that is 0.0 at one step and 5e-324 at the next. `shardline report` raises `ZeroDivisionError`. Five other extreme pairs passed.

**Cause.** `_lines` in `admin/report/norm_charts.py` halves both ends of a chart's range, so that their difference cannot overflow. It tested that the ends differ, but the halves of these two are equal.

**Fix.** It compares the halves.

**Test.** `tests/unit/test_norm_charts.py`.
