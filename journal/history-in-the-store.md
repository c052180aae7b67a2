# History in the store

**The problem.** After fifteen minutes history could be pruned, and what was kept could be read only in the order of the sequence. A venue keeps
records for ten years, a day is 335,000,000 transactions, and a back office asks for one account's day.

[docs/history.md](../docs/history.md) describes what was built.
