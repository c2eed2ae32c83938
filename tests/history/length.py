"""How long a store's faults go on. The odds behind these numbers are in journal/replaced-tests/floors-and-races.md."""

from collections import Counter

from history.check import narrow_rates, unmet_cases

_FAULTS_ADDED_MAX = 500
"""A store that cannot meet a floor must fail in the end."""
_CLEAR_DEVIATIONS = 0.75


class Length:
    """A run ends once it has met every case, and every rate by a clear margin.

    The first lap has the planned number of faults, and each further one has half as many.
    A rate that is near its floor, on either side, says little after one lap. The floors grow with the faults and count
    from the start, so further laps are a larger sample and no fresh try. A slow store is judged after the last.
    """

    def __init__(self, planned: int, stores: int) -> None:
        self._planned, self._stores = planned, stores
        self.lap_ends_at = planned

    def reasons_to_go_on(self, counts: Counter[str]) -> list[str]:
        """Call it after each burst from `lap_ends_at` on."""
        if counts["faults"] >= self._planned + _FAULTS_ADDED_MAX:
            return []
        if unmet := unmet_cases(counts, self._stores):
            return unmet
        self.lap_ends_at = counts["faults"] + self._planned // 2
        return narrow_rates(counts, _CLEAR_DEVIATIONS)
