# A pin that looked like a leak

The soak on SQLite failed on 10074afd, since every node's disk grew from 13.8 to 15.9 MB in the third quarter. That is exactly one checkpoint.

The catalog of that run shows which. A read-only launch still pinned step 560. Its four ranks had closed, and step 561 killed one of their two agents at once, before that had told the leader. The promises keep such a checkpoint until the launch has been silent for ten minutes, and the soak ended after six. So the store was right, and the soak took a bounded delay for growth. Each soak has 19 such steps, and this was the first time that the kill won the race.

The soak now waits until `status` lists no pin before it kills an agent, and fails if that takes two minutes. Its limits on growth are unchanged.

The other cure would have `close` wait until the leader has heard of it, as it does in a folder. That would make every `close` wait during an outage of the servers, to save a checkpoint's room for ten minutes.

**Second reader: accepted,** by reading. The old soak could fail on what the promises allow. The new one no longer kills an agent that owes the leader a reader's end, but it never ran long enough to judge that pin. It is stricter about a pin that stays for no reason.
