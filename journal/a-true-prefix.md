# A recovery keeps a true prefix

## The problem

Version 0.4 kept the whole of the best sequencer's log that survived, since its last entries might have been acknowledged. An outside check showed that this pays twice, with right clocks and an honest broker:

1. A leader appends request X alone, and dies.
2. The others go on, and later call X `expired`. The broker pays under a new id, Y.
3. Everything is lost but the old leader's disk, the base ledger, and a copy of the store from before.
4. `recover` keeps X. The broker finds that Y is missing, and sends it again, as the guide says.

The report did say that only the numbers up to `certain_through` were certain. But no broker asks again about an id that it was told has expired.

## Options

| keep | loses | may contradict an answer |
|---|---|---|
| the best log, always (0.4) | least | yes |
| only what is known to be committed | the last round trip, even if every disk survives | no |
| **that, or the best log if most logs survive** | the last round trip, only if most disks are lost | no |

The third is Raft's own rule for an election: a majority holds every committed entry, so its best log contradicts none. A loss is something that brokers are told to look for, and a revived request is not.
What is dropped is listed as `left_out`, by id or stream. In the simulated test, a lone sequencer of the new majority knew all of its 108 entries but the last to be committed, and kept all 794 transactions. We did not measure the loss under load.

## What changed besides

The old code asked whether *any* log knew an index to be committed, and then took the entry from the *best* log. Now the log that vouches for an index also names its term, and any log with that term may supply the bytes.

## Wrong guesses

We expected to delete over a hundred lines of the survey and the lineage. They serve lost revocations and gaps, not uncertain entries, so only a warning and half of an operator's step went.

The first version of [the test](../crates/testing/sim-cluster/src/run/prefix.rs) proved nothing: its leader was cut off and appended no request. It now asserts that something was left out.

## What stays

A disk that was put back to an old copy counts towards the majority. Together with a deposed leader's disk and a store that is as old, it makes an overruled end look known. Only the base ledger can show otherwise, and only for what was anchored.

## Old copies are no witnesses

An outside check lost two sequencers while the third lagged. `recover` kept 4,405 of 4,931 acknowledged transactions, and said that nothing was lost. Its majority was the survivor and two old copies.
It needed no mistake either: the folders that an earlier recovery had written were still in the operator's folder.

Such a *seed* has seen no election, so it is known for what it is, and counts as lost. An old copy cannot be told from a sequencer that lagged. To leave the best log's end out would drop acknowledged entries
if it did lag, so that end is kept. But the end is called known only if most logs reach what the best knows to be committed. So losing one disk of three while another lags now voids the keys, though nothing is lost.
Two things stay: beside old copies the kept end may have been overruled, and copies that are all of one moment pass for the present unless another source shows more.
[A later entry](what-only-the-operator-knows.md) deals with both.

## A strike that is lost with the log's end

Since [strikes](striking-slow-requests.md), an outside check has found `certain_through` 584 and 971 transactions short of `kept_through`, after most sequencers were lost under load. We asked whether that lag is needed.

**It is.** Take a committed request that does not yet stand in the one log that survives. In one venue it was executed and acknowledged. In another, the next entry struck it, and later requests got its numbers.
Time decides a strike, so executing the request again cannot tell which. [A simulated venue](../crates/testing/sim-cluster/src/run/prefix.rs) that strikes often was rehearsed 200 times from one log: 192 ends were uncertain, and 11 of those were false.

| option | verdict |
|---|---|
| Call it certain | False in the second venue. |
| Leave out all that does not stand | The two numbers would be equal. But every such disaster would drop up to 250 ms of acknowledged trades that a log shows to be committed, which `recover` promises not to do. |
| Answer only what stands | A second commit for every result. |
| **Keep it, and vouch only for what came before** | Taken, as before. |

That left a way to pay twice, which nobody had listed. The struck request's broker was refused, and might pay under a new id. After the disaster it would send that one again, beside the revived original.
So the refusal now waits until the backup has the marker, in the queue where `expired` [already waited](a-never-that-lasts.md). That costs the offender about a second, and others nothing. It stays open if the store's end is lost too.

The report also gave the wrong reason for the lag, and said that `--folders old` would leave those transactions out, which it does not.
