# What the console does not know

**The problem.** The console gave eight false answers. [Six tests in a browser](../crates/cli/tests/newcomer/console_answers.rs) all failed before anything was changed.
Most had one cause: a missing answer was shown as a negative one.

| it said | because | now |
|---|---|---|
| an asset does not exist, in an outage | a failed fetch of the symbols was swallowed | It shows the failure. So does the list of recent transactions, which said "None lately". |
| 0 is backed up | the status gives the least over no archives | unknown |
| the backlog drains in under 1 s | it was divided by the ledger's last pace | not draining |
| no resolver is ready | resolvers call themselves unready when they hold the last copy of the state | It names the role that is down. |
| a broker's id was never applied; its reference was another transaction | the venue's key searches only its own | It says so, and makes no link of a reference that it cannot follow. |
| `USD` is `usd` | the first match in any case won, from a list up to 10 s old | All exact matches, from a list newer than the question. We also found that a symbol such as `T3` could not be searched for at all. |
| a statement ends before its last lines | see below | bisection |

**The latest lines.** The API pages forwards only. The old search jumped to the last sixteenth of the history, and gave up if that was empty. Reading every page would be right, but takes
3,334 calls for a million lines. Bisection takes one for each bit of the history's length, and the next refresh starts from the first line shown. Paging backwards in the API would take one call, but needs
a new question to the archives, which we left for when a client needs it.

**The status itself** had `backed_up: 0` and a `backlog_seconds` of 0 in [three such outages](../crates/cli/tests/operations/status.rs). It now gives no time. To leave `backed_up` out would break clients that require it,
so it keeps the last figure heard, which is what an operator who has just lost every archive wants to know. A gateway that has never heard an archive still says 0, a bound that is true and useless.

**Not done.** The venue still cannot look up a broker's id through the API.
