# What the repairs of 0.4 cost

Each [bug's page](bugs/README.md) has its own cost. This page has the sum.

## Speed

We ran 0.3.0 (`18999dcb`) and 0.4 (at `8ddaf929`, with most repairs in) alternately, three times each, on one quiet machine of 32 cores. Each run was `up --executors 8`
and then `bench --workload market --seconds 20`. Nothing was refused or unknown in any run.

| | 0.3.0 | 0.4 |
|---|---|---|
| sessions at 80,000 a second: the median, in ms | 5.1, 5.3, 4.7 | 5.2, 5.2, 4.9 |
| the p99 | 15.9, 15.7, 13.8 | 14.9, 14.9, 14.9 |
| the nodes' processor time, in s | 160, 157, 150 | 162, 162, 157 |
| plain HTTP at 40,000 a second: the median, in ms | 5.3, 5.5, 4.9 | 4.8, 5.2, 5.1 |
| the p99 | 22.0, 30.7, 20.4 | 18.7, 20.1, 17.7 |
| the nodes' processor time, in s | 151, 157, 140 | 138, 149, 148 |

So the waits are no longer. Sessions take about 3% more processor time, which is less than the runs of 0.3.0 differ, though links on loopback now use TLS.

We ran the same again at `435a13ab`, which also has the memos, the forgotten streams and the later repairs of the port. The host was busier: the machine's cores waited for it
for 12 s in one run of 0.3.0, and for 19 and 24 s in two of 0.4. Again nothing was refused or unknown.

| | 0.3.0 | 0.4 |
|---|---|---|
| sessions at 80,000 a second: the median, in ms | 4.5, 5.4, 4.6 | 5.3, 6.8, 5.2 |
| the p99 | 13.9, 16.2, 12.8 | 15.1, 26.5, 15.6 |
| the nodes' processor time, in s | 166, 183, 162 | 185, 198, 184 |
| plain HTTP at 40,000 a second: the median, in ms | 4.7, 5.7, 5.1 | 5.1, 5.1, 6.5 |
| the p99 | 15.2, 33.0, 19.1 | 17.5, 30.2, 24.6 |
| the nodes' processor time, in s | 146, 184, 163 | 169, 170, 184 |

With sessions, each run of 0.4 took 9 to 13% more processor time than the run of 0.3.0 before it, and had a longer p99. We have not traced that, and the host may account for some of it.

We did not measure the highest rates, or separate machines. One cost is known and unmeasured: `verify`, `prove` and an audit from a snapshot
[now read the ledger from its start](bugs/settle-forked-chain-passes-audit.md).

Two cases are worse. On a slow machine, a step from empty HTTP/1.1 pools to near a gateway's capacity takes seconds in both versions, and often longer in 0.4. On a calm core its waits were 0.5 to 0.9 s.
And one honest broker at one gateway is now served up to about 120,000 calls to rules a second at 10 ms from the log, or 40,000 at 40 ms. That is the price of [bounding a slow rule](bugs/exec-slow-rule-stalls-venue.md).

## Formats and protocols

- **Private formats:** the messages between nodes, the handshake, the log's bundles, the registry, the archives' files, the store's proofs, `plan.json` and the nodes' configuration all changed.
  0.4 refuses the plan, the folders and the nodes of 0.3. The base ledger's entries and the state root are as they were.
- **Memos:** posters leave [sealed memos](../docs/settlement.md#memos) with the base ledger, beside its entries. By calculation they take about 23 GB a year on each replica's disk, and `recover` reads them all.
- **Links:** every link between nodes is mutual TLS with listed keys, also on loopback. `ca.pem` vouches only for gateways, and auditors need `ledger-ca.pem`.
- **The API:** a piece of a split request says `take` or `piece_of`, so the clients of 0.3 must be replaced. Errors gained `final`, and a feed's heartbeats `caught_up`.
  The status leaves out `anchored`, `published` and `final` while a gateway cannot know them.
