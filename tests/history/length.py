"""How long a store's faults go on. The odds behind these numbers are in journal/replaced-tests/floors-and-races.md."""

from collections import Counter

from history.check import narrow_rates, unmet_cases

_FAULTS_ADDED_MAX = 500
"""A store that cannot meet a floor even when launches aim at it must fail in the end."""
_CLEAR_MARGIN = 1.25
_LAPS_MAX = 6


class Length:
    """A lap has the planned number of faults. A run ends once it has met every case, and every rate by a clear margin.

    A rate that is near its floor, on either side, says little after one lap. The floors grow with the faults and count
    from the start, so further laps are a larger sample and no fresh try. A slow store is judged after the last.
    """

    def __init__(self, planned: int, stores: int) -> None:
        self._planned, self._stores = planned, stores
        self.lap_ends_at, self._laps = planned, 1

    def reasons_to_go_on(self, counts: Counter[str]) -> list[str]:
        """Call it after each burst from `lap_ends_at` on."""
        unmet = unmet_cases(counts, self._stores)
        if unmet:
            return unmet if counts["faults"] < self.lap_ends_at + _FAULTS_ADDED_MAX else []
        narrow = narrow_rates(counts, _CLEAR_MARGIN) if self._laps < _LAPS_MAX else []
        if narrow:
            self.lap_ends_at, self._laps = counts["faults"] + self._planned, self._laps + 1
        return narrow
