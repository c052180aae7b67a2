# A store has an id

**The problem.** A store was known by its URL, and the mark that said "left" was made of that. Three fixes had each added a case: a list of the store's other spellings, a comparison of paths and endpoints, and a check for any such mark when the URL changed. A script still [started a venue on the store that it had left](bugs/ops-up-takes-a-link-to-an-abandoned-store.md), by mounting that at the current one's path.

| option | what is wrong with it |
|---|---|
| Refuse any store that bears a "left" mark. | A current store inherits the mark if it is copied from one that was left. |
| Number the moves. Not tried. | Two copies of a plan could give one number to two stores. |
| Draw an id for each move, and keep it in the plan, the nodes' files and the store. **Chosen.** | Old files no longer work after a move back. They must be copied out anyway. |

A node needs `place.ID` and no `left.ID`. The first also refuses a copy from before the move that was never used, and a left store that could not be marked. The old marks could do neither.

A store is left under every id that it bears, since a copy has its original's ids too. A move back draws a new id, so no mark is ever deleted, and the record of a mark that a half-made move back still owed went away.

**Two names for one store** are told from a copy by writing an empty draft through one and looking for it through the other. That replaced the comparing of URLs.

## Stores that have no id

A plan or a file without an id takes a store that has never been left, so a venue runs and recovers before any `init`. `init` and `up` add the id if they reach the store.

An old "left" mark does not say whose it is. To go by its URL again would let the very mistake that was to be mended choose which store gets the id, for good. So such a store is refused, until the operator names it with `--move-store`. That concerns only a current store that has inherited a mark.

**What remains.** A copy made since the last move has the current id. It is the same as a store that was restored, and nothing can tell the two apart.
