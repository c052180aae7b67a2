# Showing a broker part of an entry

**The problem.** A dealer bought from one broker's client and sold to another's in one `atomic`. Each broker was shown the other's account, size and price, and so the dealer's margin.
The gateway had three separate decisions: who sees an entry, which legs, and whose reference. Nobody had made a fourth, about the transaction itself, which went out whole.
Our black-box check even demanded that, under the claim that all but the legs is the same for every reader.

## What else we looked at

| where | found |
|---|---|
| an `issue` over several brokers' accounts | Leaked: the bounds told each broker what the others' accounts got. |
| an `open_accounts` or `issue` of the venue's that failed | Leaked the bounds likewise. |
| a group of the venue's that failed | Leaked every member, which one failed, and its rule's `reason`. |
| the log with `brief` | Leaked by a path of its own, which did not know who was reading. |
| a result's `amount` | A group's and a range's is 0. |
| results, dry runs and their legs | They go only to the submitter, whose members they are. What a status or a verdict gives away is [in the specification](../docs/operators/security.md#what-the-public-ledger-reveals). |
| statements | Only the account's own legs. |
| errors | Another's account and a missing one get the same words, as do another's entry and a missing one. |
| snapshots | Served only once their batch is published. |
| proofs | A proof holds the hashes of up to three neighbouring accounts' leaves, which have no salt. Whoever can guess all of a neighbour's balances can confirm the guess. Not changed: the root is pinned since 0.2, and anyone must be able to compute it from the ledger, so a salt could not be secret. |

The first four have tests. The rest we read in the code, and did not attack.

## Options

| option | why not |
|---|---|
| Leave `tx` out for all but the submitter | Every client decodes it, and a back office wants its trade's price. |
| Show a lone member as a plain `trade` | Its `amount` and `status` are the group's, so the entry would be false. |
| Put blanks where the hidden members were | It tells how many there were, and needs a new variant, which 0.4's Rust client could not decode. |
| Show a range from the broker's first account to its last | It shows that the accounts between got the same. |
| **Cut the members and the range down** | Chosen. Old clients decode it. The cost: a group of one, which could not be submitted, and a range that may cover fewer accounts than its legs. |

One function, [`Excerpt::of`](../crates/server/api-server/src/entries/excerpt.rs), now decides, and names every operation. A lint forbids a wildcard there.
[The test](../crates/cli/tests/api/privacy.rs) reads each entry in eleven ways, and the black-box check works out each broker's excerpt from its own model.
