# A metric with a list failed every save

An independent tester found this.

**How it showed.** A persistent `CatMetric` on two ranks failed the saves, since the ranks' items differed.

**Cause.** The patterns for what may differ named the list and not its items.

**Fix.** Rank 0's lists are broadcast at the save. Our first try added patterns for the items, and failed when their shapes differed too.

**Test.** `rank_0_s_list_of_a_metric_is_saved` in `tests/trainers/test_lightning_loading.py`.

**Cost.** One broadcast at each save of a model with such a metric.
