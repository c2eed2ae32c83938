# Guessing a stream's place in Lightning

> **Replaced.** The attempt was undone, and [a comparison with Lightning's own files](lightning-beside-its-files.md) has replaced the tests that this page names.

**The problem.** A loader's state says neither [whether it counts the item that was given last](bugs/lightning-own-loader-repeats-a-batch.md), nor [what the next pass does with it](bugs/lightning-stream-after-an-epoch.md). So some streams repeat or miss rows at a resume.

**The attempt.** Commit 6c1cb8ef took every loader's state before Lightning's fetch ahead. At a resume it dropped an item if the state stayed the same for that one and changed with the next. After an epoch it loaded the state from before the last batch and read that batch again. It took `limit_train_batches` or `max_steps` to mean that a stream outlasts its epochs. Its tests passed for eight kinds of stream.

**Why it failed.** An independent tester found seven kinds of program that were exact on 700421af and wrong with it. The first five gave no error.

| Program | What happened | Wrong guess |
|---|---|---|
| A Hugging Face stream under `limit_train_batches` | Every later epoch began at the saved one's last batch. | A loaded state counts for one pass. |
| A second job with another corpus, under that limit | Its first 12 rows were skipped. | The limit means that the stream goes on. |
| A loader whose position the training step advances | A batch came twice. | Only a fetch changes the state. |
| A loader that counts after its `yield`, and also packs rows or counts passes | A batch came twice. | A repeated item leaves the state unchanged. |
| A stream that counts records of two rows | A row was never trained. | Only a repeated item leaves the state unchanged. |
| A state with a deque of tensors | The resume raised. | Any two states can be compared. |
| A dataset that `on_train_epoch_start` sets up | The resume raised. | A batch can be read before that hook. |

**The decision.** All of that commit's work on loaders and streams was undone, since its guesses were worse than the bugs. Those are open again. The adapter does not infer a stream's habits from how its state changes. `tests/trainers/test_lightning_loaders.py` has the seven programs, and another attempt must keep them exact. [A later fix](bugs/lightning-stream-repeats-its-last-fetch.md) does, by comparing with what the saved job saw.
