# What the repairs of 0.4 cost

Each [bug's page](bugs/README.md) has its own cost. This page has the sum.

## Speed

We ran 0.3.0 (`18999dcb`) and the final 0.4.0 (`a13581b1`) alternately, three times each, on one quiet machine of 32 cores. Each run was `up --executors 8`
and then `bench --workload market --seconds 20`. Nothing was refused or unknown in any run.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| sessions at 80,000 a second: the median, in ms | 4.6, 4.8, 5.2 | 4.9, 5.0, 4.9 |
| the p99 | 13.3, 13.9, 15.7 | 13.8, 14.4, 14.1 |
| the longest wait | 25, 23, 32 | 23, 24, 27 |
| the nodes' processor time, in s | 150, 151, 161 | 159, 158, 157 |
| plain HTTP at 40,000 a second: the median, in ms | 4.5, 4.9, 5.0 | 5.0, 5.2, 5.0 |
| the p99 | 13.8, 16.9, 17.4 | 15.6, 18.3, 17.2 |
| the longest wait | 49, 82, 84 | 67, 94, 106 |
| the nodes' processor time, in s | 125, 136, 142 | 146, 154, 146 |

With sessions the waits are the same, and the median run takes 5% more processor time, which is less than the runs of 0.3.0 differ.
Plain HTTP takes 7% more, each run more than any of 0.3.0, and its longest waits are a little longer. We have not traced that. Links on loopback now use TLS, and the port does more for each call.

Three earlier comparisons gave 3% more for sessions at `8ddaf929`, 9 to 13% at `435a13ab`, and 1 to 3% at `3e94e740`. The second was on a busy host, and one of its runs had a p99 of 26.5 ms.

We did not measure the highest rates, or separate machines. One cost is known and unmeasured: `verify`, `prove` and an audit from a snapshot
[now read the ledger from its start](bugs/settle-forked-chain-passes-audit.md).

Two cases are worse. On a slow machine, a step from empty HTTP/1.1 pools to near a gateway's capacity takes seconds in both versions, and often longer in 0.4. On a calm core its waits were 0.5 to 0.9 s.
And one honest broker at one gateway is now served up to about 120,000 calls to rules a second at 10 ms from the log, or 40,000 at 40 ms. That is the price of [bounding a slow rule](bugs/exec-slow-rule-stalls-venue.md).

## Recovery

- After a gap from the base ledger, `recover --confirm` waits 10 s. Lookups of ids from around the gap get `unavailable`, and so do payments like the gap's under those ids, [even if they were never applied](bugs/log-thief-publishes-without-memos.md).
- `recover --confirm` claims its number at the ledgers, so it must reach one itself or have its folder. A proxy alone is no longer enough.
- After a gap, `submit` [refuses some honest files and pipes](../clients/README.md#the-rust-client) until they are named, or the lost runs are given up.

## Formats and protocols

- **Private formats:** the messages between nodes, the handshake, the log's bundles, the registry, the archives' files, the store's proofs, `plan.json` and the nodes' configuration all changed.
  0.4 refuses the plan, the folders and the nodes of 0.3. The base ledger's entries and the state root are as they were.
- **Memos:** posters leave sealed memos with the base ledger, beside its entries. By calculation they take about 23 GB a year on each replica's disk, and `recover` reads them all.
- **Ledgers:** they take `PUT /generation` from `recover`, and keep each claim as a file `generation.N`.
- **Links:** every link between nodes is mutual TLS with listed keys, also on loopback. `ca.pem` vouches only for gateways, and auditors need `ledger-ca.pem`.
- **The API:** a piece of a split request says `take` or `piece_of`, so the clients of 0.3 must be replaced. Errors gained `final`, and a feed's heartbeats `caught_up`.
  The status leaves out `anchored`, `published` and `final` while a gateway cannot know them.
