# The last check of the fixes of 0.5

## On the last build

These ran on `0ce9cb5c`, after the last change to the product. They shared one machine, whose host was busy.

| check | result |
|---|---|
| the record of calls under faults, by checker A below | 984,318 transactions and 102 rounds of faults, with no loss and no wrong result. All five runs failed on a stale `caught up` during a fault, which is a known issue. |
| the 195 scripts of earlier bugs | 184 pass. The idle venue's writes still show, as do two scripts that we judged wrong. Eight did not set up: six lacked cores or a driver, and two predate `activate 3` and `--store-is-copy`. Our copy of their library also trusted `monitoring_ca`. |
| `tests/upgrade/run`, from 0.4 | It passed on 16 cores. A first run, on six cores that it shared with CI, had refusals. It asks for eight. |
| the main job through a disaster, `ruin` | 10,364,121 transactions were acknowledged. The loss of every disk took the last 0.34 s. Its checker's verdict is not recorded here. |
| [the main job's cost](what-the-fixes-of-0.5-cost.md) | It was timed in turn with `2b2a973a`. |

The model of strikes holds. That of the log gave the expected result in its first 24 checks, and was stopped after 40 minutes. We did not run the whole black box, all the operator's scenarios, the planted bugs, or fresh seeds beyond those of CI.

Three leads are from reading or from one sight, and nobody has reproduced them:

- A pipe that resumes a killed file's run, stalls, and is then abandoned may go on, and so pay twice.
- If one copy of `resume`'s record cannot be written, the older may later pass for the newer.
- `export` to `/proc/PID/fd/3` of the shell replaced that file.

## The promises

A model that did not write the code checked `cb1de44c` against [the promises](../tests/black-box/promises.md), on real processes and six cores. It found no lost data and no wrong result, but two faults in a feed's `caught up`, and one in the stages after a false entry.
"Kept" means only that these runs found nothing, and lifts no known issue. [An earlier check](independent-check-of-193-promises.md) reached some promises that this one did not.

- **A:** its own load, model and checker, over HTTP: 8 runs, 1,590,591 transactions and 157 rounds of faults. Counts of checks are in brackets.
- **B:** the project's black box: surface, falseroot, disasters, folders, stranded and sites. `limits` was cut off with no verdict.
- **C, M, F, W:** its probes of damaged checkpoints, moved accounts, false entries and withdrawn verdicts.

| number | verdict | evidence |
|---|---|---|
| 1 | kept | A: an acknowledgement equals the log (99,125) |
| 2 | kept | A: a request is in the log whole, in order, as sent, with its reference (100,866); it follows all that was acknowledged before it began (100,866) |
| 3 | kept | A: a request is in the log whole, in order, as sent, with its reference (100,866); the whole log can be read, with no gap (323); the log has only what clients and clerks sent (1,590,591); an entry is the same at every time and gateway (2,331,551) |
| 4 | kept | A: result, legs and date equal serial execution (1,590,591). Its model has no orders, and one rule. C: 553,853 acknowledgements and all balances equal `replay` |
| 5 | kept | A: result, legs and date equal serial execution (1,590,591). 206,921 of those had 64 executors, a hot account, and rules whose reads went stale |
| 6 | kept | A: every batch can be read (8); the audit of the base ledger passes (8); a final entry of the base ledger never changes (6,237); a batch's header never changes (4,089); batches form a gapless chain (21,589) |
| 7 | kept | A: the audit of the base ledger passes (8); a batch's header never changes (4,089); `checked` reaches the log's end (8) |
| 8 | kept | A: `final` reaches the log's end (8) |
| 9 | kept | A: a read shows nothing beyond the log (29,298); a query shows the state at its seq (136,392) |
| 10 | kept | A: a read covers what was acknowledged (21,332) |
| 11 | in part | `overloaded` was seen under faults and never applied; no deliberate overload. Known issues not rerun |
| 12 | kept | A: nothing new is acknowledged without a majority (422) |
| 13 | in part | A: nothing is refused while nothing is wrong (10,913); the venue serves while a minority is away (17). The known issue "A log waits though a majority is up" was not rerun |
| 14 | in part | A: the venue serves while a minority is away (17). Faults lasted seconds, not for good. B `sites`: 18 |
| 15 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 16 | in part | A: one entry of at most 256 KB a slot (2,593). With short slots; the 2 s seal was not timed. B `surface`: 7 |
| 17 | kept | A: the audit of the base ledger passes (8). F: 39 false entries gave exit 1 (3 more gave 2: see 49). B: exits, false root and body, false challenges |
| 18 | broken | A: a running gateway answers within 5 s (5.5 here) (193,644); a code has its HTTP status (179,583). B `disasters`: 2 of 59,075 answers took 5.2 and 6.1 s, with several clusters on six cores. That fits the known issue "Answers take over 5 s on busy cores", but was not traced. Both asked for `legs` while every archive was lost; on an idle venue 110 such calls took at most 4.4 s |
| 19 | kept | A: what is in the log had a copy that was not refused (100,866); a refused request is not in the log (13,511) |
| 20 | not checked |  |
| 21 | in part | A: nothing is refused while nothing is wrong (10,913). Refusals while a node was faulty were not judged |
| 22 | in part | A: the venue serves while a minority is away (17). Only a few random links |
| 23 | kept | A: a final refusal is deserved (11,743); a good read fails only for the moment (5,816) |
| 24 | kept | A: what deserves forbidden is not sequenced (3,288); what deserves id_conflict is not sequenced (2,703); what deserves malformed is not sequenced (1,357); what deserves out_of_order is not sequenced (1,810); what deserves stream_conflict is not sequenced (1,606) |
| 25 | in part | A: on SIGTERM a gateway exits with 0 within 20 s (3). Exit status is read only for a gateway that the harness had restarted |
| 26 | kept | A: a request is applied at most once (115,984) |
| 27 | kept | A: an acknowledgement equals the log (99,125); a later copy is replayed (9,800); a single copy is not replayed (78,700) |
| 28 | kept | A: an id under 65 s old is not expired (1,116) |
| 29 | kept | A: expired is true (1,116) |
| 30 | kept | A: a final refusal is deserved (11,743); what deserves forbidden is not sequenced (3,288); what deserves id_conflict is not sequenced (2,703); what deserves malformed is not sequenced (1,357); what deserves out_of_order is not sequenced (1,810); what deserves stream_conflict is not sequenced (1,606) |
| 31 | in part | A: a request in doubt ends in results or expired (1,117). The known issue of a request beyond the level was not rerun |
| 32 | kept | A: a good read fails only for the moment (5,816); an id gives its entries (2,626) |
| 33 | in part | B: 152 without a majority, 10 in a halt. Not with full disks |
| 34 | kept | A: a request is applied at most once (115,984); a stream's numbers are applied once, in order (661,778) |
| 35 | in part | A: an acknowledgement equals the log (99,125); a later copy is replayed (9,800). No partly new requests |
| 36 | kept | A: a final refusal is deserved (11,743); what deserves forbidden is not sequenced (3,288); what deserves id_conflict is not sequenced (2,703); what deserves malformed is not sequenced (1,357); what deserves out_of_order is not sequenced (1,810); what deserves stream_conflict is not sequenced (1,606); out_of_order is true (1,503); a stream's next covers what was acknowledged (1,516) |
| 37 | kept | A: a good read fails only for the moment (5,816); a stream's number gives its entry (1,405) |
| 38 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 39 | kept | B `stranded`: 1,461 |
| 40 | broken | A: the whole log can be read, with no gap (323); a good read fails only for the moment (5,816); a page has exactly the caller's entries (8,564); the log does not end early (4,289); the status covers what was acknowledged (4,140); a poll is not caught up before an earlier acknowledgement (FAILED 4 of 4,275); a transaction names its batch (1,930); a feed is not caught up 0.5 s after a later acknowledgement (FAILED 51 of 647). Only the feed's mark: gateway-new-feed-is-caught-up-without-an-acknowledged-payment.py, gateway-cut-off-feed-is-caught-up-for-seconds.py |
| 41 | kept | A: a request is in the log whole, in order, as sent, with its reference (100,866); an entry is the same at every time and gateway (2,331,551); result, legs and date equal serial execution (1,590,591); a result's legs equal the log's (3,851) |
| 42 | in part | A: an entry is the same at every time and gateway (2,331,551); time never decreases (1,590,591); time is right to 2 s (100,866). One wrong sequencer clock in 3 rounds; no common jump |
| 43 | kept | A: a statement is exact (4,219) |
| 44 | in part | A: a page has exactly the caller's entries (8,564); a poll is not caught up before an earlier acknowledgement (FAILED 4 of 4,275); a feed is not caught up 0.5 s after a later acknowledgement (FAILED 51 of 647); `next` passes no entry (1,327); a feed has no gap or repeat (2,147,883); a feed reaches the end (32). No gap or repeat, but `caught up` can be false: see 40 |
| 45 | kept | A: of another's entry a broker sees just its own legs, and no reference (207,803). M: exact logs over 1,995 moves of an account |
| 46 | not checked |  |
| 47 | in part | A: export results equals the log (8). C: 2 each of log, balances and reserved equal `replay`. Not legs |
| 48 | in part | A: a proof's amount is its batch's (4,255). B `surface`: 3 of `verify`. Not exit 2 |
| 49 | broken | A: the stages are in order (4,140); final never goes back at a gateway (40,123). Only after a signed false entry: settle-gateway-believes-a-wrong-entrys-watermarks.py |
| 50 | in part | A: what deserves unauthenticated is not sequenced (1,521); what deserves forbidden is not sequenced (250). B: 9 of expiry. Sessions and feeds not timed |
| 51 | in part | A: a final refusal is deserved (11,743); a new key works at once (563). B: 1,600 renewals |
| 52 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 53 | in part | B `disasters`: 389 freezes |
| 54 | in part | B: 8 strangers |
| 55 | kept | A: an acknowledgement equals the log (99,125); every node becomes healthy by itself (157) |
| 56 | kept | A: every node becomes healthy by itself (157) |
| 57 | in part | A began each of its rounds only once all was healthy, often at once, and lost nothing. The 4 s not timed |
| 58 | in part | A: old and empty disks of a minority. B: 6 of a restored copy. No foreign folders |
| 59 | kept | A: every node becomes healthy by itself (157) |
| 60 | kept | A: every node becomes healthy by itself (157) |
| 61 | kept | A: no node ends by itself (157); no node panics (319) |
| 62 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 63 | in part | B `disasters`: 4 reports |
| 64 | kept | A: `backed_up` reaches the log's end (8). B: 4 recoveries kept all that was backed up |
| 65 | in part | B `disasters`: none of 38,306 requests applied twice. No live old generation |
| 66 | in part | A: `stored` reaches the log's end (8). B: 172,532 rows. The five slots not timed |
| 67 | in part | A: the store was away in 4 rounds; B: 3. C: damaged snapshots. No foreign store |
| 68 | not checked |  |
| 69 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 70 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 71 | not checked |  |
| 72 | not checked |  |
| 73 | not checked |  |
| 74 | not checked |  |
| 75 | in part | B `disasters`: 4 recoveries |
| 76 | in part | B: 1,608 answers to older keys |
| 77 | not checked |  |
| 78 | not checked |  |
| 79 | not checked |  |
| 80 | in part | As 67, for seconds only |
| 81 | not checked |  |
| 82 | not checked |  |
| 83 | not checked |  |
| 84 | not checked |  |
| 85 | kept | A: of another's entry a broker sees just its own legs, and no reference (207,803). B: 546,130 views of members and ranges |
| 86 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 87 | in part | B: 2 alerts before any challenge. F: 42 verdicts |
| 88 | in part | A: result, legs and date equal serial execution (1,590,591); reserved amounts are exact (136,392). Reservations, instructions and coupons; orders only against `replay` (C); no recovery |
| 89 | in part | A: a batch ends before each set_date (217). `prove --date` not run |
| 90 | kept | A: each request of a call is answered in its place (21,072) |
| 91 | not checked |  |
| 92 | in part | A: a query shows the state at its seq (136,392). Not `assets` |
| 93 | kept | B `folders`: 202 |
| 94 | not checked |  |
| 95 | kept | A: every node becomes healthy by itself (157). C: 20 rounds, 57 damaged files of archives, referee and snapshots; 578,933 transactions checked by the referee and `replay` |
| 96 | not checked |  |
| 97 | not checked |  |
| 98 | not checked |  |
| 99 | not checked |  |
| 100 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 101 | in part | A: a read shows nothing beyond the log (29,298); what is in the log had a copy that was not refused (100,866). Two runs had strikes under faults; 25 hostile requests were refused and none applied. Reuse of a struck id not tried |
| 102 | not checked |  |
| 103 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 104 | kept | F: all 42 false entries halted the venue unasked |
| 105 | in part | F: 39 corrections, up to 4 on one venue, with and without mirrors. Not interrupted |
| 106 | in part | F: audits passed 39 founded corrections. No unfounded one |
| 107 | in part | F and A `mirrors` audited with `--bodies`. A gateway can withhold bodies: see 49. No false source |
| 108 | in part | A `mirrors`: mirrors killed, emptied, put back and damaged; the audit passed |
| 109 | not checked |  |
| 110 | in part | A: the log has only what clients and clerks sent (1,590,591); every event is paid in the end (8); nothing that could settle is left (148). No cycles in A |
| 111 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 112 | in part | A: a read covers what was acknowledged (21,332); positions are exact (7,994); a date's close is just before the set_date past it (3,711). Not holders or pages |
| 113 | not checked |  |
| 114 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 201 | in part | B `surface`: 4 of the limits |
| 202 | not checked |  |
| 203 | not checked |  |
| 204 | not checked |  |
| 205 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 206 | in part | A: a date's close is just before the set_date past it (3,711). With holidays; the `next` of a future moment not checked |
| 207 | not checked |  |
| 208 | not checked |  |
| 209 | not checked |  |
| 210 | not checked |  |
| 211 | in part | A: a page has exactly the caller's entries (8,564); a feed has no gap or repeat (2,147,883). HTTP only |
| 212 | in part | A: who sees `pay_holders` and `settle`, and which legs. Not the zeroed fields |
| 213 | in part | M: exact logs over 1,995 moves, through lost files and disks. Not statements |
| 214 | in part | A: another's account is forbidden (4,608). Queries only |
| 215 | not checked |  |
| 216 | not checked |  |
| 217 | in part | One `set_account` before level 2 was `malformed` |
| 218 | kept | A: reserved amounts are exact (136,392). C: 2 of `export reserved` equal `replay` |
| 219 | not checked |  |
| 220 | not checked |  |
| 221 | in part | A: equal to the model. No holds or future dates |
| 222 | in part | A: the clerks' `settle`s equal the model |
| 223 | in part | A: equal to the model. No lapse |
| 224 | in part | A: pots equal the model |
| 225 | kept | A: every event is paid in the end (8). Every payout equals the model |
| 226 | not checked |  |
| 227 | not checked |  |
| 228 | not checked |  |
| 229 | not checked |  |
| 230 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 231 | not checked |  |
| 232 | not checked |  |
| 233 | not checked |  |
| 234 | not checked |  |
| 235 | not checked |  |
| 236 | not checked | docs/known-issues.md has an open bug against it, which was not rerun |
| 237 | in part | A `strikes`: log and audit hold |
| 238 | not checked |  |
| 239 | not checked |  |
| 240 | not checked |  |
| 241 | not checked |  |
| 242 | not checked |  |
| 243 | not checked |  |
| 244 | in part | F: 39 audits with `--snapshot` (short chains). B: 1 false snapshot refused |
| 245 | not checked |  |
| 246 | not checked |  |
| 247 | kept | B `surface`: 16. F and W: lifted by 39 corrections and 2 withdrawals |
| 248 | in part | W: 2 mistaken verdicts withdrawn, keys kept, and a later true fault halted again. No changed results |
| 249 | not checked |  |
| 250 | in part | F with `never` and `overflow`, and A `mirrors`: `final` followed certificates |
| 251 | in part | A `mirrors`: one mirror down at a time |
| 252 | not checked |  |
| 253 | in part | F: changed certificates made their batch wrong |
| 254 | not checked |  |
| 255 | in part | B `disasters`: 97 of "only the last moments are lost" |
| 256 | not checked |  |
| 257 | not checked |  |
| 258 | not checked |  |
| 259 | in part | B `sites`: 18 losses, 6 refusals by `init` |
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
