# The second histories that remain

We went through the ways in which a venue could believe a second history. Those that we had kept for availability are closed: [a start without the ledger](bugs/gateway-serves-a-restored-venue-unchecked.md), and
[an empty successor](bugs/log-empty-successor-forks-beside-an-excused-replica.md). For each of the others, the nodes see just what they would in a run where the venue must go on. These are arguments, and nothing was measured.

| case | the run that looks the same | what would close it |
|---|---|---|
| Most sequencers' disks go back, and no witness holds the later entries. | A power cut at the moment of the copy. | Only a memory that survives, and that would be a witness. |
| Machines are rolled back with their memory, or frozen through a take-over, and their clocks with them. | No fault at all. | Asking the ledger before each acknowledgement. The wall clock is no help, as it may be corrected only after the first answer. |
| An old venue that is running has its own copy of the store, and reaches no ledger. | An outage of the ledger, which must not stop trading. | Stopping at every such outage. A copy that has to be *started* now waits for the ledger. |
| A sequencer of 0.4 hangs without its store. | An outage of the store. | Nothing that a later release can do: that program holds no lease, and reads nothing that `recover` could write. |

An independent check by a model refuted the first row. A gateway that runs on is such a memory, and the sequencers did not ask it. [Now they do](receipts-for-the-log.md).
