# A fault counts when the referee has found it twice

## The problem

The referee confirmed a wrong root by executing the batch again, but believed its reader of the ledger at once. A review saw that one bad bit in the codec's model could thus halt an honest venue.
The repair of the time made such a fault wait for a challenge. That was the worst of both: anybody's challenge still upheld the referee's own mistake, and a truly false body no longer halted anything.
[An independent check](independent-check-of-the-new-roles.md) then failed for the missing halt.

Reading the code showed two more holes. A referee with one core had no second pass at all, since that pass was thought of as a check on running rules ahead. And under a backlog the second pass went by the same headers in memory as the first.

## Options

They were reasoned, and only the last was built.

| the second reading begins at | against |
|---|---|
| the first entry | It shares nothing with the first reading, but a full ledger grows by 1.9 GB a day, and decoding a day takes about an hour. |
| the start of the segment, as kept in memory | It spares loading the state. But false transactions may have been executed before their hash failed, so it needs the other way as well. |
| **the checkpoint** | A false body's verdict waits as long as one after a restart does: up to two minutes at full size, by calculation. |

So there is one rule. Each fault is [noted](../crates/ledger/audit/src/doubts.rs) when it is first found, and the referee goes back. It counts only if a later pass finds the same defect in the same batch.
Meanwhile the alert fires, and challenges from that batch on wait.

A checkpoint could confirm its own damage, if memory went bad before it was saved. Its state was already held to a root. Its headers are now held to their hash chain, and its undecoded bytes to the stream's checksum.

## What we nearly got wrong

- One doubt is not enough. A bad header is found before a wrong batch that precedes it, and each would have displaced the other for ever.
- Going back "before the wrong batch" is right for execution. But a false body is published long after its batch was executed, so that would have thrown the checkpoint away and begun at batch 1.

## What stays

Both passes run the same code, so a bug in the decoder that shows every time is confirmed. The archives decode each batch before they sign it, which should meet such a bug first.
A few dozen bytes of a checkpoint's bookmarks have no hash to be held to.

[The tests](../crates/ledger/audit/tests/settlement/second_pass.rs) show each of 13 forgeries to the referee once, and then for good.
