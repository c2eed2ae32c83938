# Leads that have no test

> **Replaced in part.** Both open leads have been fixed: [DDP's other buffers](bugs/ddp-groups-drop-odd-buffers.md) and [the large catalog](a-catalog-in-pages.md).

Testers saw these once, or a reader suspected them. None has been fixed or dismissed.

- The check of DDP's groups passes over buffers that are DTensors, sparse, quantized or extra state.
- A leader reads the whole catalog in one request of at most 8 s, so a very large catalog may never start.

## Settled

A slow rank that stages a failed snapshot only after a change of leader is not blamed for it, since [hosts tell their past](hosts-tell-their-past.md). `tests/simulation/cases/test_blame.py` shows that.

All three leads on the Lightning example were real, and `test_averages_and_links_resume_and_an_optimizer_that_has_grown_is_refused` covers them.

- `save_last="link"` raised because no file had made the link's folder. The example now makes it.
- `EMAWeightAveraging` could not resume, since it loads the model from a key that the example had left empty. Worse, a load by path gave the trained weights in place of the averages.
- `BaseFinetuning` resumed without the group that it had added, with only a warning. That is now refused.

The fourth, on which weights count as the latest, went with [the numbering of saves](numbering-lightning-s-saves.md).
