# Going through a trainer's own code

**The problem.** An independent tester resumed four DeepSpeed jobs that its own files get right. Three went on with other losses and no warning: a layer with a count of its own in its `state_dict()`, a buffer that the first batch makes, and an optimizer with a count under a key that is no parameter. The fourth, with `FakeQuantize`, could not be restored. The adapter had listed parameters, buffers and moments by itself, so that ZeRO's stage 3 would need no gather.

**The rule.** An adapter calls the `state_dict`, `load_state_dict` and hooks that the trainer's own checkpoint calls.

| Option for the module | Why not, or why |
|---|---|
| Put the module itself in the state | Under stage 3 its weights are empty. |
| Hooks that swap Shards in for the empty weights | A module's own `load_state_dict` would see the Shards. A hook that renames or transposes a weight would make the stored names depend on the stage, and would be applied to the raw weights of older steps. |
| The weights by their own names, and all else from `state_dict()` | Chosen. DeepSpeed also restores the weights from its partitions, whatever the module says. The module then loads its own fresh `state_dict()`, with the saved entries put in. |

These options were reasoned, and only the last was built. A layer with loading code of its own gets copies, as it does from `shardline.torch`, so a restore may briefly hold a second copy of the rank's weights.

**The optimizer** within ZeRO's takes each partition for one parameter. Whatever its `state_dict()` has besides moments is now saved by every rank. That showed a fifth wrong answer: a number for each parameter, such as a running norm, differs by partition, and all had got one partition's. Each now gets its own on the same layout. On another, the restore is refused unless all were equal. DeepSpeed's files cannot be resized at all. That refusal struck Transformers' `optim="adafactor"`, which notes a norm that each step finds anew, so that adapter says that any partition's will do.

**The other adapters,** read against their trainers' code:

| Adapter | Finding |
|---|---|
| Transformers | It gives `shardline.torch` the objects themselves. Under ZeRO it had the faults above. |
| torchtitan | It calls each part's `state_dict()` and torchtitan's `load_state_dict`. It only cuts the fused attention weight itself, without the gather. |
| Megatron | The model's entries are its `sharded_state_dict()`, and the moments come from the call that Megatron's own formats use. |
| Lightning | Modules and optimizers load by their own code. `on_save_checkpoint` and `on_load_checkpoint` still see empty `optimizer_states`, so a hook that indexes them raises. |

**Three regressions,** which an independent tester found. A step of 09a6c82a was handed to loading code that had never seen it, which raised for a missing key. To fill the gaps from the fresh `state_dict()` would still let a hook convert or rename what was saved raw. So such a step is loaded around that code, as it was saved, with a warning. And `load_state_dict` replaces an optimizer's groups, but ZeRO makes a second Adagrad on the dicts of the one that the scheduler drives, so the rate froze. It does with DeepSpeed's files too. The groups now stay the same dicts. Last, every empty tensor was taken for a weight under stage 3, so extra state that is empty until the first pass was silently not restored. An empty entry is now a weight only if it has a weight's storage.

**Test.** `tests/trainers/own_states.py` has four such layers and three such optimizers. Each dies twice under stages 2 and 3, and must end as with DeepSpeed's files.

**Older releases.** The differential tests set the lower bounds, all with torch 2.13. Transformers 5.3.0 and 5.12.1 pass, and 5.2.0 lacks the three private methods that the adapter extends. DeepSpeed 0.18.9 passes. With 0.18.0, two of the tests fail, one because it chooses an optimizer other than ZeRO's for stage 1, and the releases between were not tried. Accelerate was not tried below 1.10.1. The older releases fail on the CPU with their own files too, so `deepspeed_on_cpu.py` mends a gather and a device's name.
