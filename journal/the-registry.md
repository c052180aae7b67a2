# The registry is a fold over the log

**The problem.** Gateways and brokers both [resend](resending-safely.md), so the log holds repeats. Somebody must drop them, give the other
transactions their sequence numbers, and say where a batch ends. Those answers may never change, whichever leader, resolver or gateway fails.

**The choice.** Nobody decides. The sequencers append the bundles that are proposed without looking at their requests. (A leader now [skips a bundle](routing-round-a-broken-link.md#how-it-works) that it has appended already, but its successor may append it again.) What an entry *means* is computed
afterwards by the [registry](../crates/core/sequencing/src/lib.rs), from the entries before it and from nothing else: `Registry::admit` takes the
next entry, and returns what it amounts to. Every resolver and archive runs that same fold, and gets the same answers without talking.

It was built so from the start. We did not try having the leader number transactions, and have no comparison to give.

| the registry remembers | in order to |
|---|---|
| the last sequence number, and the last batch | number transactions, and ignore a seal that would make an empty batch |
| each channel's next bundle | drop what a gateway resent, or what came out of turn |
| each stream's next number | drop what a broker resent, through any gateway |
| keys that were added or revoked | give every gateway the same keys |
| the batch whose challenge was upheld | halt at one place in the log for everybody |

## What follows from it

- **A new leader has nothing to rebuild.** It keeps no table of repeats. It does not even know whether the last batch is empty, so it
  seals anyway, and the registry ignores the seal if it was.
- **A commit is not yet an answer.** A committed bundle may still be dropped as out of turn. So to a gateway, `Committed` only saves
  resending, and the resolver's answer is the proof.
- **A resolver can change between executing and copying at any entry,** as both ways pass through the same fold.
- **A checkpoint carries the registry** beside the state, so the log before it can be pruned.

## What it costs

- Repeats take room in the log, and every resolver and archive does the fold again.
- It cannot ask a clock what to forget. It keeps 65,536 streams for each broker, and [leaves the others to the history](bugs/ops-streams-run-out.md) ([ids](five-million-ids.md) are forgotten by the log's own time). Channels come and go with
  gateways, so only the 1,024 most lately used are kept. A forgotten one must not pass for new, or its first bundle would count twice.
  So a channel bears the place in the log at which it was opened, and [one that is too old is refused](../crates/core/sequencing/src/channels.rs).
- It knows that a request is a repeat, but not what its results were. A resolver remembers the latest, and an archive has the rest.
- [Archives must hold the same bytes](archive-files.md), the registry's too. So its streams are kept
  [in pages](thirteen-million-streams.md) that are written out in order.

`tests/planted-bugs/count-a-resend-twice.patch` breaks the check on channels, to show that the simulation notices.
