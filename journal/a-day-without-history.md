# Opening a day without reading history

**The problem.** [The first `open-day`](opening-a-day.md) inferred from history which coupons were paid, because the state did not say, and a `declare` did not name the coupon that it paid.
It had grown to 1,382 lines, with a table of its own in the index and a call of its own in the API. Two ways to pay a coupon twice were known and open, and its guide had sentences that nobody could follow.
After late coupons it also read a page of the history for each bond, so its time grew with the square of their number.

Feature level 4 gives each bond a `due`, and `coupon` names one date. This entry is about what was left to decide outside the engine.

## Which coupons to send

| option | why not |
|---|---|
| Plan, move the date, and send the plan | A bond that is listed between the plan and the new date would be suspended, and the command would exit with 0. The old guide told the operator to list none meanwhile. |
| Move the date, and then plan | Every due bond stays suspended while all assets are read, which took about 4 s for a million in the first design's runs. The refusals need a reading before the date moves anyway. |
| **Send the plan, and then read every bond again** | Chosen. It reads the assets twice, but the second reading suspends nothing that was planned. The exit code then comes from the state, and not from the results, so a rival's work counts too. |

The old command joined a bond's late payments into one event. A `coupon` settles one date, and a bond has one event at a time, so the second must wait for the clerks.
To send it until it succeeds would fill the log with failures. The command reads again only the pages that hold such bonds, and gives up when none has become free for 10 s, since a call can wait on a pledge for days.

We first wrote that the command needs no archive, and tested three late coupons with every archive paused. The first was declared, and the second stayed `still_paying`: the clerks did not pay meanwhile.
The command itself needs none. It used to take the business date from the last entry of the log, so the list of assets now carries that date.

## Older bonds

`activate 4` could submit the `track` lines itself. But only the operator knows of a coupon that was paid ahead, and a `track` cannot be undone, so it writes a file.
A repeat refuses to replace a file with other contents, since those may be the corrections.

A record does not show by `due` alone whether a bond is untracked or redeemed, so it also has `tracked`.
A venue with no date yet gets no lines: the next payment after 1 January 1970 would make its first day owe decades of coupons.

## Where a `set_date` is refused

At level 4 it must be first in its request, so that batches end only between requests.

| option | why not |
|---|---|
| At the gateway, by the level that it knows | That level may be stale, and a request may be overtaken by the activation on its way to the log. The gateway would also refuse the repeat of a request that was applied at level 3. |
| In the registry, which knows exactly what is a repeat | It does not know the level. Archives fold the same log without one, so the level would have to go into checkpoints and annexes. |
| **In the resolver, where it checks keys and levels** | Chosen. The block holds a marker in place of the request, so every other reader finds the same. The gateway then looks for an earlier copy, as it does before any lasting refusal. |

A resolver authorizes a whole bundle before it numbers any of it, so it cannot know whether an earlier request of that bundle does raise the level. It assumes so.
If that request is then refused itself, one of the venue's requests is `malformed` a moment too early, and can be sent again.

## What a date means

A statement by date worked out its day in the archive, and again in the gateway for an account that had moved. Positions asked a third question. Only that one knew that a day may not have ended, so a statement gave a `closing` for next year.
All now ask one question, whose answer is *to come*, *open* or *closed*.

- **The index** lists each change of the date in its manifests. A `close_day` goes into the same list with the date unchanged, which no stored list has. So the format stays as it is.
- **Positions and holders** of an open day are still refused, and not provisional. The guide promises that a register which is asked for too early never comes out incomplete, and programs poll on that.
- **A statement of a day to come** is `not_found`. Positions say `unavailable`, but the clients' statements would ride that out as a fault.
- **A proof** needs a state root, and a `close_day` ends no batch. No balance changes in a closed day, so the next root serves. An open item can change, so `prove` compares it at the two moments, and refuses if it did.
- **`waiting_for`** is the status of a trial `settle`, and `day_closed` comes before every other check. All night, while brokers instruct for tomorrow, it would have hidden `match`. So the trial ignores the close, and names it only if nothing else is in the way.

## A new operation in the API

`typed.rs` had an arm for each operation, and `build.rs` lists of field names. Custom options in the `.proto` would have made every client's generator import `descriptor.proto`.
The standard `jstype = JS_STRING` says what was needed, and the rest follows from `optional`. A typed message is now read from the transaction's JSON. That costs a JSON text for each typed entry, which we did not measure.
