# A codec that learns the traffic

## The problem

The base ledger carries 21,845 bytes a second, so every byte of a transaction decides how much the venue can settle in a day.
The target is 6.5 bytes with all overhead. The canonical encoding takes 14.9, and zstd brings that only to 9.3: it finds repeated
strings, and this data is mostly ids and amounts that are likely or unlikely, but seldom repeat as strings.

## What we measured

Bytes a transaction for 2,000,000 transactions over 3,000,000 accounts, set-up included, in blocks of 1,024. The poster's
headers and framing come on top. The model was tried on seed 1; these are from seed 7741.

    cargo run --release -p codec-against-zstd -- close --seed 7741 --zstd

| traffic | canonical | zstd -19, rows | zstd -19, columns | codec |
|---|---|---|---|---|
| `close` | 14.88 | 9.68 | 9.31 | **5.52** |
| `close --gather 400`: each 400 sorted into one run for each broker | 14.88 | 9.59 | 8.83 | 5.12 |
| `close --gather 4000` | 14.88 | 9.39 | 8.25 | 4.74 |
| `close --cold`: no set-up, as after a reset | | | | 5.51 |
| `close --txs 100000` | 17.66 | 11.03 | 10.27 | 6.28 |
| `close --accounts 30000000` | 16.71 | 10.84 | 10.18 | 6.35 |
| `flat` | 15.49 | 10.15 | 9.74 | 6.09 |
| `chain` | 14.73 | 4.70 | 3.54 | 2.74 |

zstd had the whole stream at once. Our columns are plain varints; an earlier model of the traffic, with other encodings, got
8.5 by rows and 7.7 by columns. Runs cost less because the order of the brokers is information too.

## What each part buys

Each line is one part switched off by a temporary edit, on `close` with seed 1.

| model | in order | `--gather 400` | `--cold` |
|---|---|---|---|
| whole | 5.517 | 5.123 | 5.512 |
| amounts and price moves in binary, not as decimal zeros and digits | 7.023 | 6.627 | 7.018 |
| no narrow contexts, so the broker says nothing of the account | 6.322 | 5.934 | 6.305 |
| all 64 accounts of a page equally likely | 6.064 | 5.670 | 6.059 |
| no memory of which assets a page holds | 6.014 | 5.619 | 5.996 |
| no guessed accounts | 5.749 | 5.353 | 5.743 |
| the worth of small counts fixed, not learnt | 5.535 | 5.140 | 5.529 |
| guesses always offered, not only where they thrive | 5.524 | 5.153 | 5.519 |
| no assets offered from nearby pages | 5.517 | 5.123 | 5.561 |
| mixers learning 4 times as fast | 5.531 | 5.136 | 5.526 |
| mixers learning a quarter as fast | 5.517 | 5.122 | 5.510 |

## Wrong guesses

- We expected a reset to be dear, since the model loses who was issued what. It is not: learning that from the traffic costs
  about what the set-up's own bytes do.
- We expected that learning the worth of small counts would matter much for a long tail. It buys 0.02 bytes.
- We expected to gain speed by not mixing bits that are all but certain, and by scanning a page without branches. Together
  they gave 0 to 9% in side-by-side runs, less than the runs differed among themselves, so they were taken out again.

## Speed and limits

On a shared machine with more runnable threads than cores, `close` encoded at 150,000 to 340,000 a second and decoded at 130,000 to
290,000. The ledger takes about 4,000 a second.

Every table has a cap, at which it is emptied and learnt again, and the caps add up to about 250 MB. Ids that are scattered
over all 32 bits reach the caps soon, and compress badly. A rule's module is not compressed, so that a short block cannot make
the decoder allocate much. We wrote the arithmetic coder ourselves, in about 120 lines, because one trait for both
directions lets each model be written once.

`tests/fuzz/fuzz_targets/codec.rs` feeds the decoder garbage, and round-trips whatever comes out. 63,621 inputs of up to 1,024 bytes, in
151 s with overflow checks on, found nothing.
