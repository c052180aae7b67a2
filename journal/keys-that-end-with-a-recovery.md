# Keys that end with a recovery

## The problem

A recovery may lose the end of the log, and then gives those sequence numbers out again. In 0.4 the operator had to tell the brokers. A script showed what happens to one that is not told: it saved its feed's
position, five payments were lost, seven new ones were made, and the resumed feed gave the last two with no error. A late copy of an id that the lost entries had called `expired` could also be applied.

A lost revocation was the same problem, and had grown its own machinery: a second copy of each change of keys in the store, a worker that read those back, a count of revocations in every record, file
and memo, made-up revocations to balance the count, and `--accept-lost-revocations`, after which the revoked key simply worked.

So a recovery that may have lost anything now voids every key. Every broker must notice, and a late copy carries a dead secret. But 3,000 new secrets cannot be handed out during a disaster, so a broker exchanges
its old key for a new one. That brings the lost revocation back, as a thief could make the exchange too.

## The model

[The model](../experiments/key-renewal/model.py) tries every history of up to five entries through two recoveries. It was written after the first code, to check the design, and changed nothing in it.

| design | states | shortest fault |
|---|--:|---|
| a revocation is confirmed by the log | 453 | It is confirmed and lost, and the key is renewed. |
| no approval | 73 | The store has it and is put back, and the key is renewed. |
| the next recovery forgets that approval is needed | 320 | A second recovery, which has no doubt of its own, lets the key be renewed. |
| a revocation ends one key alone | 1,082 | The thief renews first, and the venue revokes the id that it knows. |
| **all four guarded against** | 332 | none |
| the same, with a store that is put back and no sign of it | 375 | as without approval |

The last row is a limit. 0.4's memos caught that case, but a poster could forge them, and the ledger now learns of a revocation only with the next batch. Asking for approval after every loss of all disks
would close it, but would keep every broker waiting for an operator in the most likely disaster. So the operator, who knows whether the store is a copy, gives `--hold-keys`.

## Where to keep which keys are void

| option | against it |
|---|---|
| `recover` moves the registry's keys to a table of older ones | That change is in no log and no annex. A second recovery without the first one's snapshot would have to repeat it at the right place, and a venue that kept no transaction has no snapshot at all. |
| a log entry that replaces the keys | A new command, page and message, and it is lost if the new generation never runs. A key that was added in the lost tail gets 401, not `recovered`. |
| **each key names its epoch** | Its id has 128 bits of hash, not 256. |

With the epoch in the key's text, proof and id, a resolver compares two numbers, and no format changes. The first 8 bytes of an id name its *family*, which renewal keeps, so one range of the
registry's map finds every key that a revocation must end. A renewal is an ordinary change of keys whose author is of an older epoch. The need for approval is listed as an initial key that nobody can hold,
and the approval revokes it. So the annex, the backup and the checkpoints carry all of it without knowing of it. The first keys stay in every file, so the venue's name, which is their hash, needed no change.

The new key is a hash of the old key and the generation's name, once for each recovery between them. No node need store a secret for a repeat to give the same key, and a broker that slept through
one recovery ends with the same key as one that did not. The cost is that the old key stays as valuable as the new, which "a repeat gives the same one" implies anyway.

We first meant a renewal to revoke the old key. Then a venue that repeats an unconfirmed revocation gets `not_found`, and takes it for done, while the thief trades with the renewed key. Families came from that.

## Confirming a revocation

The backup already holds every entry, and gateways already hear where it ends. So a gateway waits until that passes the revocation's entry, and the archive uploads at once after a change of keys. No message
was added, so it works beside 0.4's archives. `not_found` waits likewise, or a second try would confirm what the first could not. The copies in `keys/` went, with all that read the counts.

## A key that was called unknown

Under faults, a key that had just been confirmed got 401 once in 351 tries. A gateway believed that it had all keys if it had lately heard from a leader and from any resolver, and knew the keys as of that
resolver's last report. That report can be old, or come from a resolver that lags. The gateway that adds a key waits for the others, but for 1.2 s at most, and not for one that seems to be down.

[A script](../experiments/key-renewal/trial.py) shows each new key to a gateway that seems down to the other. That alone gave no wrong answer in 100 tries. Pausing it while the key was made gave only
`unavailable`, in 239 of 300, since a pause of 90 ms is long enough to be noticed. With pauses of varied length, 0.4 answered 100 good keys with 13 successes, 86 `unavailable` and one 401.

A longer wait would only make it rarer. Now a gateway sends an empty bundle through the log, and says 401 only when it knows the keys up to that entry. Otherwise it says `unavailable`. All calls that wait share
one bundle, at most 256 wait, and text that has no key's form is refused at once. The same check keeps a gateway that was left out of a recovery from calling the new generation lost.

All 400 such keys then worked. The cost is that a revoked key waits 16 to 31 ms for its 401 at the median, where it waited 1 ms.

## What it costs

These are from the same script, with a development build on three cores of a busy machine, and a store in a folder. Revoking a key took 93 to 101 ms at the median in four runs, against 93 to 98 ms with 0.4, as the
wait for the backup overlaps that for the other gateways. The longest took 302 ms, against 122. In one run, 3,000 brokers renewed their keys in 11.6 s, 200 at a time. None was refused, and the longest wait was 1.5 s.

**A hole that an outside check found.** "A whole backup has every confirmed revocation" is untrue of 0.4, whose gateways confirm at once. With the store away, 0.4 confirmed a revocation, and then every disk was lost.
0.4's `recover` refused, on the strength of a memo. Ours said `tail`, and the revoked key was renewed. Reading the memos again would be exact, but would keep their code for one release. Instead, a history that ends before
the switch of formats, at an end that no logs confirm, now always needs `keys approve` ([test](../crates/cli/tests/operations/kept_venues.rs)).
