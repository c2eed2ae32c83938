# Where the time goes at the full count

## The question

2,048 workers on 256 hosts save a dense state to 64 nodes, and 3,072 workers resume it. One machine can run that count, but then all hosts share its cores and have no links, so it cannot say who waits for whom.
On many machines, how far is each phase from what the hardware allows, and is the rest work, a tail, or waiting?
