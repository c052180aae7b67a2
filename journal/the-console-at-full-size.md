# The console with a million assets, and at level 2

**The problem.** The console was written for some thousands of assets. To show one symbol it fetched every asset, which is 123 pages at a million, and did so again for each search.
It guessed a broker's accounts by trying neighbouring numbers, and showed eight balances of an account with no way to the rest.

| what | options | choice |
|---|---|---|
| Symbols | Keep the whole list, or ask for each asset when it is first shown | Each by itself, one after another, as a broker has only a few reads at a time. A search asks for the exact symbol, and then for capitals and small letters. It no longer finds `Abc` for `aBC`. |
| Lists that scan, such as instructions | Refresh each second, on a click, or by their cost | By their cost: after a refresh it rests twice as long as that took. With millions open, one page can take the resolvers 2 s. |
| An emergency | A banner, or a frame | A banner pushes the page down just as somebody reaches for "restart". The header has a fixed height, and the frame takes no room. |
| Restarting without a gateway | Keep the last status, or ask the demo | The last status says that the last gateway is up, and a reload loses it. The demo now serves the page itself, and says which ports accept a connection. |

**Stopped settlement was amber,** as "serving, with 2 nodes down", because health only asked whether transactions are taken. It is now red at once if a role that it needs has no node, and after two minutes for any other cause.
The status does not give the slot's length, so those two minutes are fixed.

**The demo's date stands still.** Moving it would show real coupon dates, but would skip the coupons of the workload's own bonds, and race with a reader who tries `open-day`.
So each coupon there is that of a new note.
