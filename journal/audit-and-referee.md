# What the audit executes, and when the referee does

These were decided by reasoning. Only the figures given were measured.

**Only final entries are executed.** An audit that followed the tip would have to undo state at every rewrite, in the one
program that must be simple enough to trust. Waiting costs 24 s. The tip is read only to say how far headers are anchored.

**Transactions are executed as they are decoded,** before their batch's hash is known. Gathering the batch first would let
a header that claims a billion transactions decide how much memory the audit takes. So every decoded transaction is checked
for form, and a result is vouched for only when its batch ends.

**A bad header does not stop the audit.** Headers can be hours ahead of bodies, so the first fault seen need not be in the first
wrong batch. The reader notes it and goes on with the bodies before it.

**The state file leaves out the codec.** It holds the state and a bookmark at the start of the segment, and a resumed audit decodes
from there without executing. So the file does not depend on how the model lies in memory.

**The referee is lazy.** Following the chain all the time would make verdicts immediate, but costs a further copy of the state
and a further execution of everything, for an event that should never happen. The price is that the first verdict after its start takes
a whole audit, which runs at about 34,000 `close` transactions a second on a busy machine: nearly three hours for a day of full entries.
It then [started from a snapshot](auditing-from-snapshots.md), and now [follows the chain after all](a-referee-that-never-stops.md).

**Fuzzing.** `cargo +nightly fuzz run --sanitizer none audit` feeds the audit raw entries, and raw codec blocks in a sound entry.
One run of two minutes tried 59,578 inputs and found no crash. Coverage was still growing when it ended.
