# Leads that have no test

Testers saw these once, or a reader suspected them. None has been fixed or dismissed.

- With the Lightning example, `save_last="link"` raises, and with an unsharded model `EMAWeightAveraging` cannot resume and `BaseFinetuning` resumes wrongly, with a warning. If no path names the final step, a save after loading the best commits those weights as the latest.
- The check of DDP's groups passes over buffers that are DTensors, sparse, quantized or extra state.
- With a node down, a parked snapshot's second upload begins 10 s late, so hosts that are preempted with little grace could lose it. A host that has been silent for under 10 s can still bar the second try to park, and a holder that is lost during the commit can cost 120 s.
- A slow rank that stages a failed snapshot only after a change of leader may still be blamed for it.
- A leader reads the whole catalog in one request of at most 8 s, so a very large catalog may never start.
