# Limits beside the promises

A model read some documented limits against [the promises](../tests/black-box/promises.md), to see which are bugs. These are arguments from the code and the documents. Nothing was run for them.

## No fix is possible without breaking another promise

| limit | why |
|---|---|
| A jump of the clocks can be believed. | If every sequencer restarts in it and the store agrees or is away, the nodes see just what a real stop shows them. A lasting small step looks like a correction. To refuse both would stop honest restarts (55). |
| Before `activate 2`, a short jump expires ids, and a poster's thief can append. | Until then the venue must act as 0.4 does, and write only what that reads (262). |
| A restarted gateway refuses keys with an expiry until the clocks agree. | It says `unavailable`, which 23 allows. Nobody knows the time, so to admit them would serve expired keys (50). |
| Whoever has `plan.json` can take the venue over, and an audit questions the correction. | The plan is all that tells the operator from anybody else. An audit that let a venue disown signed batches unasked would break 106. |
| On other loopback addresses, `ca` takes any node for a gateway. | TLS checks the host and not the port. The clients trust only `gateway_ca`. |
| Statuses, rules' verdicts and a proof's hashes hint at others' balances. | The specification fixes each status (4) and the root's bytes (7). Salts would be public, since anybody must be able to compute the root (17). |
| An unknown codec version gives an alarm, and no halt. | That is promise 246. An honest later release writes the same bytes. |
| A certificate states its own number of mirrors. | Only the holder of the signing key can understate it, and that could as well sign with mirror keys of its own. The ledger has no other list of mirrors. A rule that the number never falls could halt an honest venue while its archives take new files one by one. |

## No promise is broken

| limit | why |
|---|---|
| A thief who fills the ledger's queue stops settlement. | Promise 8 lets settlement lag while a fault lasts. It goes on after `rotate`. |
| A signed entry of a dead generation misleads a reader that begins there. | Promise 78 is about those who lack the key. An honest archive signs for one parent, up to which it has read, so it never signs after a succession. |
| A stolen node can crash its peers, and a lone executor's hashes are believed. | The table of promise 54 says so. No result changes (84). A false root takes a lie and a second fault together, and the referee then halts the venue. |

## Could be narrowed, and was not tried

- **A restarted referee is late.** It must execute the chain again from its checkpoint. Saving the codec's model would shorten that, and a second referee hides it.
- **`rotate` keeps the store's key,** and a 0.4 venue's signing key until its first recovery. Stored objects would need a ring of keys, which is a new format. [A later attempt](bugs/ops-rotate-keeps-two-keys.md) fixed the signing key.
- **Some failed venue transactions from before `activate 2` are hidden.** Their entries do not say which accounts were open, and to show them all would leak (45). An index of when each account was opened would settle it. They have no legs.

## A second reading

An independent review by a model disputed two rows, and another model then went through the tables.

| row | verdict |
|---|---|
| `ca` on other loopback addresses | **Wrong.** No promise needs `ca` to vouch for a gateway's neighbours. It is [fixed](bugs/ops-any-certificate-poses-as-gateway.md). |
| A lone executor's hashes | **Wrong.** `RootVotes::decide` takes one vote after 2 s, so a false root is posted, against 7. It is now a known issue. Always to wait for a second vote would break 14, since a shard has two copies by default. Both hold only if another executor takes the shard up, which nothing does yet. [A later fix](bugs/settle-lone-false-root-is-posted.md) has the archives do it. |
| A restarted referee, and the keys that `rotate` keeps | They break 87 and 69, and can be fixed, so they are now known issues with tests. Neither fix was tried. |
| Clocks, `plan.json`, hints at balances, an unknown codec, the number of mirrors, the time before `activate 2`, keys with an expiry, a full queue | The arguments follow from the promises that they name. They were read against those, and not against the code. |
| A dead generation's entry, a stolen node that crashes its peers, hidden failed transactions | Not examined. |

## The whole list

A model then held every line of [the limits](../docs/limits.md) to the promises. Again nothing was run. These moved to the known issues, because they break a promise and nobody has shown a fix to be impossible:

| limit | breaks | what a fix would take |
|---|---|---|
| A revocation can be lost without a sign. | 76 | Approval of the keys [after every disaster](what-no-source-can-show.md#a-second-reading). |
| An id that only the base ledger had gets `unavailable`. | 27, 31, 32 | A format that publishes ids, at the cost of the ledger's room. |
| A stop of over 2 minutes needs the store, and one of over 7 days the operator. | 55 | Another witness of the time, and trust in the store's clock for longer. |
| `open-day` can repeat a coupon that was paid outside it. | 111 | A `declare` that names its coupon. Most cases were known issues already. |
| Clerks net by a greedy search. | 230 | A [better search](gridlocks.md). An exact one cannot always end within the second of 229. |

These break a promise and stay, beside those of the first table:

| limit | breaks | why no fix is possible |
|---|---|---|
| After a whole stop, every replica must return. | 13 | A majority with one old copy looks the same, and to go on would break 58. Where a node ran on, it is [a known issue](bugs/log-majority-waits-for-the-third.md). |
| Repeats need the lease. | 33 | An old venue would acknowledge them, against 79. |
| Three faults can fork three replicas. | 58 | [Any design that keeps 258 has that run.](a-fork-that-no-roster-avoids.md) |
| Restored disks beside a restored store, an old venue with its own store, and a frozen machine | 58, 65, 79 | Each [looks like a run in which the venue must go on](second-histories-that-remain.md), by 55, 80 and 15. |
| An old folder, a lost strike and a lost `expired` | 19, 29, 75 | [Two pasts leave the same bytes.](what-no-source-can-show.md) |
| A certified batch needs its body from elsewhere, and `final` passes `published`. | 17, 49 | Promises 250 and 253 demand just that of a venue that chooses mirrors. |
| A rule that turns slow gets its callers throttled. | 52 | Promise 236 demands it. |
| A revoked key can read at a gateway that is cut off together with a resolver. | 82 | That [looks like a lost majority](bugs/gateway-revoked-key-gets-the-status.md), in which 39 promises reads. |
