# A revoked key behind a cut

**The problem.** A gateway that is cut off together with a resolver goes on answering a revoked key's queries with `min_seq`, and its stale status. All other reads end with the lease. It shows only the state from before the cut, which that key was entitled to.

**Why no gateway can mend it.** Take two runs. In one, all other nodes are dead. In the other they are cut off, and revoke the key. The gateway and its resolver hear the same in both. In the first, the interface promises that the query works. So it works in the second, unless the revocation waits for this gateway, and then one dead gateway would stop all revocations.

| option | what it breaks |
|---|---|
| Without a majority, read only while every other gateway is heard. | Queries fail whenever a lost majority takes a gateway with it, as the loss of two sites does. |
| The same, but only if no sequencer is heard. | It still breaks the first run, and the leak remains for a site that is cut off whole. |
| Let such reads end after a time. | The key reads until then, and brokers lose their balances in just the long outages. |

**The choice** is to keep the promise of reads. Each option trades a broker's sight of its books in a disaster for hiding old data from a key that could already read it. None was built.

**A check of this argument,** by another model, found it sound only for a gateway and a resolver alone. A revocation is in the store before it is confirmed, so a site whose archive still reaches the store could learn of it there, and no promise would give way. In such a cut the key still read 17 s later. That case stays a known issue.
