# A manual of tasks, and why it is not half the size

**The problem.** The guides for operators, brokers, issuers and auditors had grown by a page for each mechanism, to 62 pages. A recovery was spread over ten of them, and its steps sent the reader to seven others.
"Strike" meant both pricing a fund and refusing a slow request, and "authority" both a permission to trade and a certificate authority. The aim was 23 pages and 17,000 words, with no reason, limit, format or step lost.

## What came of it

Counted with `wc -w`, which counts a table's bars too. `sizing.md` and the new `iso20022.md` are left out. The old pages are at 6ccb59c4.

| guides | pages before | words before | pages | words | aim |
|---|--:|--:|--:|--:|--:|
| operators | 33 | 19,600 | 13 | 16,500 | 9,000 |
| brokers, issuers, auditors | 29 | 14,600 | 14 | 12,300 | 8,000 |

The pages are now by task, and the words were not halved. The guess behind the aim was that half of the text was repeats, diary and internals. That was wrong for these folders: nearly every sentence states a limit, a step or what a client will see, and an earlier pass had already pressed some of them into riddles.

| option | result |
|---|---|
| Merge pages, and drop their openings and links to each other | Taken. It is most of the gain. |
| Drop what `--help` or a message says in full | Taken. The table of `recover`'s refusals went from 27 rows to 17. Most of those that stay do not name their remedy. |
| Drop the names of gRPC's calls and of clients' methods where they follow from the HTTP path | Taken. |
| Move the fine behaviour to the reference | Not done, as it only moves the words. |
| Drop the rare cases of recovery and of old histories | Refused. They are read when nobody can be asked, and a wrong step there pays twice. |

To find what was lost by mistake, a script listed each term in backticks and each figure with a unit that the old pages had and the new manual lacked. It brought back the place of the installed alerts, S3's retries and the limit of a statement's page. It cannot find a lost reason.

**What stands in the way** is the product. About 600 words exist only for histories that 0.4 wrote, and about 4,500 for restarting and recovering, each case with its own flag. The guides can lose those when the mechanisms go.

## Behaviour that the guides no longer describe

None of this changes what an operator does.

- A log file that cannot be read is left until the peers have supplied all its entries, and is then replaced. The node stops instead if it is the newest file at a start, or has entries that may be uncommitted and are not in memory, since it cannot know where its log ends. An open file that is deleted or replaced is written again.
- A replica takes part while it reads its log back after a start. Only its health waits.
- A free inode counts as 4 MiB, or as its share of the disk if that is more. A file system that reports none free is believed only if it also refuses a new file.
- Ledgers that all answer wait only 2 s for the archives' floor. Sequencers that all start while the base ledger is away wait 5 s for it.
- After `bootstrap` on a copy of `plan.json`, `init` asks the sequencers whether the venue has begun before it first changes the number of replicas.
- `init` tests another path to the same store with a write. A store that is already under a percent-encoded prefix stays there.
- `recover --confirm` begins with a write to the store, and tries a delete first if it must set files aside.
- The referee signs its order to halt again whenever the secrets are replaced.
- An audit's threads use a verdict only if all that the rule read is unchanged at its turn. A broker whose early calls are mostly wasted waits for its turn.
- A venue moves the idler half of a broker's streams to the store when it has too many in memory.
