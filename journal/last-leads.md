# Leads that have no test

Testers saw these once, or a reader suspected them. None has been fixed or dismissed.

- A restore lost these with no warning: an object's empty dicts, the order of its plain dicts, a deque's `maxlen` in an optimizer's state, and the entries under an empty `FrozenDict`. `ReduceLROnPlateau` is not refused when the groups change places.
- A `StatefulDataLoader` over a streaming dataset, or a `CatMetric`, commits and is refused at the restore, unless it is in a `PerRank`. Pipeline stages all get one stage's `base_lrs`, of which the save warns.
- With the Lightning example, `save_last="link"` raises, and with an unsharded model `EMAWeightAveraging` cannot resume and `BaseFinetuning` resumes wrongly, with a warning. If no path names the final step, a save after loading the best commits those weights as the latest.
- The check of DDP's groups passes over buffers that are DTensors, sparse, quantized or extra state.
- Since c235b14, a refused NumPy restore can leave other arrays filled, and `cast=True` rounds the float32 state of an optimizer that goes by position.
- With a node down, a parked snapshot's second upload begins 10 s late, so hosts that are preempted with little grace could lose it. A host that has been silent for under 10 s can still bar the second try to park, and a holder that is lost during the commit can cost 120 s.
- A slow rank that stages a failed snapshot only after a change of leader may still be blamed for it.
- A leader reads the whole catalog in one request of at most 8 s, so a very large catalog may never start.
