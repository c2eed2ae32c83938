"""The report's charts take any float."""

import numpy as np
import pytest

from shardline.admin.report.norm_charts import draw_norms
from shardline.admin.report.norms import Norms


@pytest.mark.parametrize("values", [[0.0, 5e-324], [-5e-324, 5e-324], [1.0, 2.0]])
def test_a_value_is_drawn_whatever_its_range(values):
    norms = Norms([1, 2], [], np.zeros((0, 2)), np.zeros((0, 2), np.bool_), {"rate": values})
    assert draw_norms("run", norms).count("<circle") == 2
