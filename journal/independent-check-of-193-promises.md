# An independent check of all 193 promises

A model that did not write the code checked `e9dd55c9` against [the promises](../tests/black-box/promises.md), on real processes and four cores. It found no lost data, and two new bugs, which have since been fixed.
"Held" means only that these runs found nothing, and does not lift a known issue. It had five kinds of evidence:

- **A:** its own load and checker: 7 runs, 927,023 transactions, about 200 faults.
- **B:** the project's black box at 1,000 to 4,000 a second: surface, falseroot, backlog, chaos, sites, stranded, disasters, wide, batches, archives, folders.
- **C:** random operations with extreme ids and amounts, against the Go model: 6 runs.
- **D:** a probe of 15 kinds of call and stage under cuts, dead nodes and bad disks.
- **E:** a random walk that checks what the clerks leave undone.

| promise | verdict | evidence |
|---|---|---|
| 1 | held | A: 75,183 acknowledged calls and about 9,300 refusals, against the log. B too |
| 2 | held | A: 75,183 acknowledged calls and about 9,300 refusals, against the log. B too |
| 3 | held | A: 927,023 entries, equal at two gateways, no gap |
| 4 | held | A: 927,023 results and their legs equal the Go model. B: 2,247,007. C: 71,628 with extreme values |
| 5 | held in part | B `wide`: 267,257 with 64 executors, at 3,700/s. `bench --workload close --check`: 1,259,078 with 4 executors |
| 6 | held | A: 7 of 7 runs reached `final` and passed `audit`, with rewrites. C: 6 of 6. Nine bursts of 1,023 to 3,000 `set_date`s |
| 7 | held | A: 7 of 7 runs reached `final` and passed `audit`, with rewrites. C: 6 of 6. Nine bursts of 1,023 to 3,000 `set_date`s |
| 8 | held | A: 7 of 7 runs reached `final` and passed `audit`, with rewrites. C: 6 of 6. Nine bursts of 1,023 to 3,000 `set_date`s |
| 9 | held | A: 9,769 queries |
| 10 | held | A: 9,769 queries |
| 11 | held in part | bench: 564,528 `overloaded`, 0 unknown. The known issues on overload were not rerun |
| 12 | held | A: `unavailable` without a majority, and nothing refused was applied. B `stranded` |
| 13 | **broken** | known: log-restart-before-admission-needs-a-recovery.py (exit 1). A came back by itself after all its faults |
| 14 | held | D: 20 probes with one node of nine roles dead, paused, mute or deaf. B `sites`: 18 |
| 15 | not checked | four cores cannot show it: there, 40,000/s had a p50 of 475 ms and 22% refused |
| 16 | held | 24 batches in 38 s, anchored every 12 s. B: 7 checks of the size |
| 17 | held | B: 5 of audit's exits, 10 of false roots and bodies, 2 of false challenges |
| 18 | held in part | A: no answer over 5.2 s from a gateway that was not paused. Calls with no answer were not matched to kills. The known overload script was not rerun |
| 19 | held | A: 75,183 acknowledged calls and about 9,300 refusals, against the log. B too |
| 20 | held in part | only as far as B's clients use gRPC |
| 21 | not checked | A had 221 `overloaded` for honest brokers, but beside slow rules on shared cores (known issues) |
| 22 | held | D: 566 directed links cut, about 12 at once, 48 probes |
| 23 | held | A: no false `malformed`, `unauthenticated` or `forbidden` in over 100,000 calls |
| 24 | held | B: 59 |
| 25 | held in part | A: 3 SIGTERMs ended within 21 s; exit status not read |
| 26 | held | A: every id among 75,183 calls, a fifth of them sent twice at once |
| 27 | held | A: every id among 75,183 calls, a fifth of them sent twice at once |
| 28 | held | A: ids 55 s old and 8 s ahead were never `expired` or `malformed` |
| 29 | held | A: 1,124 `expired`, none applied |
| 30 | held | A: 800 `id_conflict`, all provoked |
| 31 | **broken** | known: clients-request-beyond-the-level-stays-in-doubt.py (shows) |
| 32 | held | A: 4,090 lookups |
| 33 | held in part | 8 ways to lose the majority, 3 repeats and a query each. B: 10 in a halt. Not with full disks |
| 34 | held | A: 3,725 `out_of_order`, 323 `stream_conflict`, 2,519 lookups; 66,000 streams of one broker, and 3,730 requests after those |
| 35 | held | A: 3,725 `out_of_order`, 323 `stream_conflict`, 2,519 lookups; 66,000 streams of one broker, and 3,730 requests after those |
| 36 | held | A: 3,725 `out_of_order`, 323 `stream_conflict`, 2,519 lookups; 66,000 streams of one broker, and 3,730 requests after those |
| 37 | held | A: 3,725 `out_of_order`, 323 `stream_conflict`, 2,519 lookups; 66,000 streams of one broker, and 3,730 requests after those |
| 38 | held in part | B: 42 runs of `submit` under faults |
| 39 | held in part | 8 ways to lose the majority, 3 repeats and a query each. B: 10 in a halt. Not with full disks |
| 40 | **broken** | **new**: gateway-feed-says-caught-up-before-the-end.py. Known: gateway-status-ends-before-an-acknowledged-payment.py (shows; 5 times in A). 1,152 pages of the log held |
| 41 | held | B: 2,247,007 |
| 42 | held in part | A: never decreased, and within 1.5 s. No clock was set wrong |
| 43 | held | A: 1,745. B: 3,291. C: 3,600 |
| 44 | held in part | no gap or repeat: A 927,023 entries for the venue and 258,774 for brokers; B 2,112. But `caught up` can be false: see 40 |
| 45 | held | A: 258,774 entries, with moving accounts. B: 4,422,082. C: 214,884 views |
| 46 | held | C: 2,100 dry runs equal to the real request |
| 47 | held | A and C: 13 exports each of balances and reserved. B: 30; one more failed openly, in a power loss |
| 48 | held in part | C: 84 true proofs. B: 3. Exit 2 not checked |
| 49 | held | A: 1,615. With mirrors `published` is below `final`, as 250 says |
| 50 | held in part | A: 1,451 uses of revoked or expired keys, none sequenced. Sessions and feeds not timed |
| 51 | held | A: 1,448 uses of new keys. B: 2,000 renewals |
| 52 | not checked |  |
| 53 | held in part | B: 2,581 freezes |
| 54 | held in part | B: 12 strangers |
| 55 | **broken** | known: log-replaced-metadata-wipes-the-log.py (shows). Otherwise A: 34 stops of all nodes (7 with unsynced writes lost, 22 with old, empty or damaged disks), nothing lost |
| 56 | held | A: 36 turns of damage while running, 16 while stopped, 6 emptied, and the 22 above; but see 13 |
| 57 | **broken** | known: log-replaced-metadata-wipes-the-log.py (shows). Otherwise A: 34 stops of all nodes (7 with unsynced writes lost, 22 with old, empty or damaged disks), nothing lost |
| 58 | held in part | A: old and empty disks of a minority. B: 12 of a restored copy. No foreign folders |
| 59 | held | A: 7. B: 16 |
| 60 | held | A: 11 losses of a whole role, 9 of half the nodes |
| 61 | held in part | A: no node ended by itself. No clock jumps |
| 62 | held in part | A: one `resume --confirm` under load |
| 63 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 64 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 65 | not checked |  |
| 66 | held | B: 2,247,016 rows; the five slots not timed |
| 67 | held in part | A: the store was away 10 times, for up to 6 s; hung 50 s for all archives; the ledgers were down briefly |
| 68 | not checked |  |
| 69 | not checked |  |
| 70 | held in part | B: Python only, 22,754 outcomes |
| 71 | not checked |  |
| 72 | not checked | B `limits` was cut off by a time limit before its verdict |
| 73 | not checked |  |
| 74 | not checked |  |
| 75 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 76 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 77 | not checked |  |
| 78 | not checked |  |
| 79 | not checked |  |
| 80 | held in part | A: the store was away 10 times, for up to 6 s; hung 50 s for all archives; the ledgers were down briefly |
| 81 | not checked |  |
| 82 | held in part | acts at once, as 50; durability not checked |
| 83 | not checked |  |
| 84 | held in part | one executor with a flipped bit: 92,000 results right, and settlement waited for its restart. It gave no false verdict |
| 85 | held | A: 258,774 entries, with moving accounts. B: 4,422,082. C: 214,884 views |
| 86 | not checked |  |
| 87 | held | B: 2 and 10; one halt by a flipped bit |
| 88 | held | A: 927,023 results and their legs equal the Go model. B: 2,247,007. C: 71,628 with extreme values |
| 89 | not checked |  |
| 90 | held | A: 1,246 calls. B: 830 |
| 91 | held in part | B: Python only, 22,754 outcomes |
| 92 | held in part | A: queries with `limit` and `after_asset` |
| 93 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 94 | not checked |  |
| 95 | not checked |  |
| 96 | not checked |  |
| 97 | not checked |  |
| 98 | not checked |  |
| 99 | not checked |  |
| 100 | not checked |  |
| 101 | held | A: 448 strikes, with reads and lookups racing them |
| 102 | not checked |  |
| 103 | **broken** | known: exec-mildly-slow-calls-are-never-restrained.py, exec-stall-outlasts-a-dead-resolver.py (both exit 1) |
| 104 | held | B: 2 and 10; one halt by a flipped bit |
| 105 | held in part | one correction with no changed result |
| 106 | held in part | one correction with no changed result |
| 107 | not checked |  |
| 108 | held in part | A: one run with `never`; emptied mirrors refilled; D with one mirror down |
| 109 | not checked |  |
| 110 | **broken** | **new**: books-sale-back-keeps-a-funded-part-from-settling.py. E: in 7,489 steps no ready instruction, event or cycle stayed undone. Order not checked |
| 111 | held | A: 246 coupons, their sum as due (the last may have been open); 482 runs, with twins killed at random, across `activate 3` |
| 112 | held | A: 2,216 lists. C: 1,800, in pages, by `at` and date, with marks |
| 113 | not checked |  |
| 114 | not checked |  |
| 201 | held in part | B: 4; requests of 8,000, calls of 1,000 |
| 202 | not checked |  |
| 203 | not checked |  |
| 204 | not checked |  |
| 205 | not checked |  |
| 206 | held in part | one `at` yet to come |
| 207 | held | A: 2,216 lists. C: 1,800, in pages, by `at` and date, with marks |
| 208 | not checked |  |
| 209 | held in part | E: what was listed as ready did settle |
| 210 | not checked |  |
| 211 | held in part | C: which entries and legs, over HTTP. 16 of 16 sparse logs and feeds, also after the index was rebuilt |
| 212 | held in part | C: which entries and legs, over HTTP. 16 of 16 sparse logs and feeds, also after the index was rebuilt |
| 213 | held | A: 258,774 entries, with moving accounts. B: 4,422,082. C: 214,884 views |
| 214 | held in part | A: 749 `forbidden` queries, and no `ok` of another's account |
| 215 | not checked |  |
| 216 | not checked |  |
| 217 | not checked |  |
| 218 | held in part | 13 exports of `reserved` equal the model's |
| 219 | held in part | results equal the model's in C; `too_large` not checked |
| 220 | held in part | results equal the model's in C; `too_large` not checked |
| 221 | held | as 88: results and legs equal the model's |
| 222 | held | as 88: results and legs equal the model's |
| 223 | held | as 88: results and legs equal the model's |
| 224 | held | as 88: results and legs equal the model's |
| 225 | held | as 88: results and legs equal the model's |
| 226 | held | as 88: results and legs equal the model's |
| 227 | held | as 88: results and legs equal the model's |
| 228 | held | as 88: results and legs equal the model's |
| 229 | held in part | E: within 4 s, not timed more finely |
| 230 | **broken** | **new**: books-sale-back-keeps-a-funded-part-from-settling.py. E: in 7,489 steps no ready instruction, event or cycle stayed undone. Order not checked |
| 231 | not checked |  |
| 232 | not checked |  |
| 233 | not checked |  |
| 234 | held in part | A: the coupons' number and rates; no redemption |
| 235 | not checked |  |
| 236 | not checked |  |
| 237 | held | A: 448 strikes, with reads and lookups racing them |
| 238 | not checked |  |
| 239 | not checked |  |
| 240 | not checked |  |
| 241 | not checked |  |
| 242 | not checked |  |
| 243 | held in part | default slots: about 12 to 24 s from first sight of a header to its anchoring. B `backlog` |
| 244 | held in part | B: 36 and 7 |
| 245 | not checked |  |
| 246 | not checked |  |
| 247 | held | B: 2 and 10; one halt by a flipped bit |
| 248 | held in part | one correction with no changed result |
| 249 | not checked |  |
| 250 | held in part | A: one run with `never`; emptied mirrors refilled; D with one mirror down |
| 251 | held in part | A: one run with `never`; emptied mirrors refilled; D with one mirror down |
| 252 | held in part | A: one run with `never`; emptied mirrors refilled; D with one mirror down |
| 253 | not checked |  |
| 254 | not checked |  |
| 255 | held in part | B `disasters` and `folders`: 6 reports, 2,010 answers to old keys, 202 checks with current folders |
| 256 | not checked |  |
| 257 | not checked |  |
| 258 | held in part | A: 7 restarts without the excused; the 60 s not checked |
| 259 | held in part | B `sites`: 24 |
| 260 | not checked |  |
| 261 | not checked |  |
| 262 | not checked |  |
| 263 | not checked |  |
| 264 | not checked |  |
| 265 | not checked |  |
| 266 | not checked |  |
| 267 | not checked |  |
| 268 | not checked |  |
| 269 | not checked |  |
| 270 | not checked |  |
| 271 | not checked |  |
| 272 | not checked |  |
| 273 | not checked |  |
| 274 | not checked |  |
| 275 | not checked |  |
| 276 | not checked |  |
| 277 | not checked |  |
| 278 | not checked |  |
| 279 | not checked |  |
