# Frozen layers and experts under Megatron

**The problem.** Megatron stacks one weight of all layers, and of all experts, in one global tensor. We gave the optimizer's state the same shapes. A frozen layer has no such state, so every save of such a job failed with "leave a gap". Megatron's fully reshardable format refuses it too, but its default format saves it.

| Option | Why not, or why |
|---|---|
| Fill the gaps with zeros | That stores 12 bytes for each frozen weight, and a layer that is thawed later would load zeros as its main copy. |
| Split only the stacks that have gaps | No stage knows what the others have frozen, and a save uses no collective. |
| Let the store take tensors with gaps | Every other program would lose the check that its shards cover a tensor. |
| Give each layer and expert a name of its own | Chosen. No rank needs to know of another. |

Only the last was built. It stores the same boxes under more names: by arithmetic about 94,000 for 61 layers of 256 experts. Its cost at that size was not measured. A load asks for the stack wherever the checkpoint has one, so imports and older steps load as before.

**A second fault showed with a stage that is wholly frozen.** Rank 0 saved the optimizer's `state_dict()`, which has the step count. A rank with no trained weight does not know that count. With torch's Adam, Megatron's `state_dict()` raises there. With Transformer Engine's it leaves the count out, as its code reads, and all stages would have begun their bias correction again. Each link of the optimizer's chain is now saved by the lowest rank that has a weight in it.
