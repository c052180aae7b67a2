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
We did not measure the highest rates, or separate machines. One cost is known and unmeasured: `verify`, `prove` and an audit from a snapshot
[now read the ledger from its start](bugs/settle-forked-chain-passes-audit.md).

One case is worse. When 200 brokers with empty HTTP/1.1 pools stepped to 14,000 calls a second at a gateway of one core, on a busy machine, 0.3.0 refused up to 640 calls, and none waited over 0.7 s.
0.4 served them all, but its longest waits were 1.1 and 5.6 s in two runs.

## Formats and protocols

- **Private formats:** the messages between nodes, the handshake, the log's bundles, the registry, the archives' files, the store's proofs, `plan.json` and the nodes' configuration all changed.
  0.4 refuses the plan, the folders and the nodes of 0.3. The base ledger's entries and the state root are as they were.
- **Links:** every link between nodes is mutual TLS with listed keys, also on loopback. `ca.pem` vouches only for gateways, and auditors need `ledger-ca.pem`.
- **The API:** a piece of a split request says `piece_of`, so the clients of 0.3 must be replaced. Errors gained `final`, and a feed's heartbeats `caught_up`.
  The status leaves out `anchored`, `published` and `final` while a gateway cannot know them.
