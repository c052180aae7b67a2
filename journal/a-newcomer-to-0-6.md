# A newcomer to 0.6, and a second reading of the manual

All runs are of da0fd72e, outside the checkout. They had 4 cores of a machine whose load average was 400 to 600 on 32, so no time here measures anything.

## Installing

| tried | result |
|---|---|
| `tools/package --program`, unpacked with `dpkg-deb -x` | `--version` says 0.6.0. The package's scripts and the systemd units were not run. |
| `cargo install --locked --git file://...` | the same version |
| with each, `up` and `bench --workload national --accounts 200000 --rate 3000 --seconds 10 --check` | Every answer and the root match serial execution. One run had 248 of 28,625 `overloaded`. |
| the three tutorials, from the package's own pages and examples | Every command printed what its page shows. The pages assume a checkout, so the guide now says what to copy. |
| `examples/small.txt` on three loopback addresses | Six commands: `init`, three of `machine`, `bootstrap` and `activate`. The guide's `activate` lacked its `--cluster`. |
| one host killed, and replaced | A payment went through meanwhile. An edit of the list, `init` and one `machine` made all 25 nodes ready in seconds. |

**`national`'s 100 statements a second do not shrink with `--rate`, and they fill a small machine.** In both runs 95% of them were refused, and payments had a median of 240 to 350 ms. With `--statements 0` it was 21 ms (one run).

## Files as people save them

Eight samples were written again in 19 to 74 ways each: two CSV files of transactions, JSON Lines, a calendar, names, a broker's books, a list of machines and a sese.023. None was silently misread, and none crashed a command. Each gave the clean file's result, or a refusal that names the cell or the line.
Two refusals miss the cause, both for lines that end in a lone CR. JSON Lines says "trailing characters", and a list of machines that begins with a comment says "the cluster has no nodes". CSV names it. They were left, as the release was frozen.

## The manual

The guides were read beside [the old ones](a-manual-of-tasks.md), at 6ccb59c4. No wrong step was found. About 50 sentences came back or were mended, and most of the losses were reasons. The ones that matter most:

- A copy of the store that was made since its last move cannot be told from the store.
- `bootstrap` must reach the HTTP ports of the sequencers and the ledgers.
- Honest requests can be refused while a slow rule stalls the log.
- A statement's `amount` is negative when the account gives, and `--accounts` works in statements and reports.
- The gRPC calls for open items and positions, whose names do not follow from their paths.

Of the ten rows that `recover`'s table of refusals had lost, those that follow a theft or a rotation are back. The others' messages name their remedy, or the page says it elsewhere.
