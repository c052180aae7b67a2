# A "never" must outlive a disaster

## The problem

Two answers are promises about all time: an id is `expired`, and a key is revoked. A broker that hears the first pays again under a new id. Neither takes a transaction, and the base ledger learnt of them only in [the annex](the-annex.md) of the next batch.

- `expired` was said as soon as the log had it. The loss of every disk within the next second undid it, and with slow clocks both ids were applied.
- In an idle venue only the store had either fact, for as long as a weekend. A store that was put back to Friday's copy showed no sign of that, and the revoked key could be renewed unless the operator gave `--hold-keys`.

Three tests of the simulation showed the first, and were kept as expected failures.

## Options

| option | verdict |
|---|---|
| Say `expired` only once the store has it | Taken, but not enough. It was our first guess, and the three tests also delete the store's end. |
| Always ask for `keys approve` | 3,000 brokers would wait for an operator in the most likely disaster, and it does nothing for ids. |
| Close every id that is older than the recovery | That needs a clock, which is what is wrong in these cases. |
| Seal an empty batch, so that its annex is published | Every reader of the chain, the tables and the backup assumes that a batch has a transaction. |
| A new kind of signed entry | A rewrite can take it, so it must be followed until it is final, and it competes with bodies for a slot. |
| **A note on the ledger's board** | Taken. A note is final at once, and no audit need read it. |

The note is [a postscript](../crates/core/sequencing/README.md#changes-that-no-transaction-follows). It looks like 0.4's memos, which we deleted, and differs in the two things that made those harmful. It is sealed with the annexes' key, so a poster cannot forge one.
And a recovery draws no conclusion from its absence, so nothing has to guess. It says only what is true for ever, so order and repeats do not matter.

A note is never pruned, and any broker can have an id called too old. So ids [have a budget](#expired-in-a-trading-venue). Revocations need the venue's key, and each gets onto the board.

## A wrong guess

At first revocations too were posted only while no batch was open, though this page said that they "are not held back". We took it that an open batch would tell the ledger in "up to a slot".
But a trading venue nearly always has one open, a header takes 30 to 64 s, and a body with its annex far longer under a backlog. So a key that was revoked just after a payment could be renewed after a disaster 10 s later,
with a healthy ledger. Our test had revoked only in an idle venue. A review found it by reading.

To drop that condition is not enough, as the draft empties at each seal, and a queue in memory is lost in a restart. So an archive now owes the board every revocation of the registry's that it has not read there.
It walks all keys when it starts, and then follows their changes. A venue from 0.4 thus posts its old revocations once, after the switch, ten to a note.

## What is impossible

Take a venue that says "never" while the ledger is away, and whose disks and store are then put back to the moment before. Take another that died at that moment. `recover` reads the same bytes in both, so it cannot tell them apart.
The only ways out are to refuse revocations whenever the ledger is away, though the contract confirms them on the store alone, or to ask for approval in every disaster. So `--hold-keys` stays, for an operator who knows of both failures.

## `expired` in a trading venue

Ids at first got one note a slot, and only while no batch was open. That was the same wrong guess as for revocations, and we listed it as a known issue: in a trading venue an `expired` waited for its batch's body.
Posting each at once does not work for ids, because any broker can make them, at times of its own choosing.

| option | verdict |
|---|---|
| One note a slot, also while trading | It is exposed for up to 12 s, and for an hour when 3,000 brokers resend after an outage. |
| One horizon for the whole venue, posted a minute ahead | One note a minute would cover everybody. But a horizon from a false future closes the true present for all brokers after the next recovery, and for ever, as no note is taken back. |
| Post at once within a budget, and answer without waiting | Beyond the budget the hole is back, and a hostile broker opens it for the others. |
| **Hold the answer until the board has it** | Taken. The budget then costs only time: beyond it a broker gets `unavailable`, which promises nothing. |

The gateway already asks an archive whether the old id was applied. So the archive's signer holds that one answer, and no message or format changed. Only ids that somebody is told about cost a note.
A span is the broker's whole closed stretch around the id, and its end is rounded up to a slot. A broker whose clock is slow all day thus costs one span a slot, and both archives make the same bytes, which the board takes once.

The budgets come from two cases. After an outage of over a minute all 3,000 brokers may have an expired id, which is 300 notes. And a lasting flood should take under 1% of the ledger: 4 notes of 512 bytes beside an entry of 256 KiB.
Brokers that have used the least go first, so a flood delays an honest answer by 3 s at most.

We assumed that any id which an archive is asked about and cannot find is one that the log has closed. An id of a gap is not, and can be fresh. Its note made the next recovery close all of that broker's ids before it,
and an outside check saw 27 ids of 58 s called `expired`. Such an id is never called expired, so it now gets no note.

## What is left by choice

A revocation's answer does not wait for its note, which follows within milliseconds.
An `expired` is said without its note once the ledger has taken none for 1.5 s. To refuse it would close even that case, but would leave brokers in doubt for as long as the ledger is away.
It is posted when the ledger returns. If the archives that held it have restarted by then, it goes with its batch.
In each case the store must also lose what it had confirmed.

This let us delete no code.
