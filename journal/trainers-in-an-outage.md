# Which of a trainer's saves give way in an outage

**Problem.** Neither Transformers nor Lightning asks whether a save was skipped, so each save waited for the one before. While the store was out, [the training stood still](bugs/trainers-wait-in-an-outage.md), for up to `save_deadline` at each save or until the store was back.

Only the chosen option was built. The others were judged from the code.

| Option | Why not |
|---|---|
| Skip a save whenever one is in flight, as `save` does | A healthy store with quick steps would no longer keep every step that the trainer's files do. |
| Keep further saves in the free arenas | That puts the wait off by two saves, and those arenas are the snapshots'. |
| Keep copies of the state in the process | They take memory that no footing counts. A thread would have to send them, or a rank with no room would wait for one that is in a collective. They die with the process, though the trainer has been told that they are saved. |
| Write the trainer's own files meanwhile | That needs a shared folder. A restart from such a file has not resumed the run, so its first save would be refused. |
| Skip in Lightning's `save_checkpoint` | The callback has noted the path by then, and goes on to remove the previous one. |
| Give up after a fixed wait | A large save to a healthy store takes minutes. |
| **Leave a routine save out before the trainer notes it, once the agent reports an outage** | |

**The rule.** `wait_for_turn` waits for what is in flight, unless the agent has reported for 10 s that the store does not serve. The agent also reports a change of leader and any write of over 2 s, which should cost no save, hence the 10 s. If any rank has given up, all leave the save out. They agree in one reduction of one number, at a place where both trainers already make a collective. It was first placed before Transformers' `_save_checkpoint`, where a rank that saves on SIGTERM would have missed it.

The trainer believes nothing false. `ModelCheckpoint` names no path and removes none, and Transformers' callbacks get no `on_save`. The next save that is due goes ahead as usual. A save in between would fall at a place that the program has not chosen, from which a resume may be less exact. If the last save that was due has been left out, one is made as the training ends, before any hook can put averaged or best weights in.

Lightning's snapshot after an epoch waited for the same reason, and now does so in an outage only if `fit` ends.

**A first version still stood still on servers.** With the coordinator paused during a save, Lightning waited for over a minute, until the try was stopped. The agent told its workers of trouble only as it made a status, and a rank that only waits causes none. It now tells them as soon as a call fails. Each trainer then stood still once, for 13 s, and its later steps took 0.3 s at most. That is one run each, on two ranks.

**What still waits.** No later save makes good a new best step, so that waits, as do the final save and one for `push_to_hub`. To release a replaced step can take up to 30 s in an outage, once for each save that goes ahead.

**The tests.** `test_saving_in_an_outage.py` had two expected failures for each trainer. One let the outage meet an upload, whose failure is another bug, and the other is now the form of all its tests. The outage used to end after 5 s, and now ends when a save that must wait does so. They check the step in which it ended, as before, and also that each path and each `on_save` stands for a stored step. So no history passes now that failed before.
