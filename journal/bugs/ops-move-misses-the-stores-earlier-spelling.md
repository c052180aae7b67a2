# A move left the old store open under its earlier name

**Found by** an independent attempt to break `--move-store`, by a model. `init` was first given a link to the store, and later moved the store.
Archives that started with files from before both steps backed up to the abandoned store: `backed_up` was 6, and a recovery kept 5.

**Cause.** The mark that says "left" is made of the store's URL, so that a copy of the store does not inherit it. `init` forgot the earlier URL when it accepted another spelling.

**Fix.** The plan keeps each earlier spelling, and a move marks them all. The same check also read that `--store-is-copy` took a link to the true store, so that a drill would have taken that over. It is refused now.
Our first version wrote each mark through its own spelling, and a second check showed that this skips a link which only other machines have. Each mark now goes through every spelling that works.

**Test.** `plan::tests::a_move_shuts_out_the_files_with_every_name_that_the_store_has_had`.

**Cost.** One more field in `plan.json`, present only after a change of spelling.
