# Nothing mended the lists of a retired key

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a rotation the store lost `keys/`. Two checks of the backup later every node was healthy, while `recover` refused the store. A restart then lost the last copy.

**Cause.** Each process read a list once and kept it, and no check looked at the objects.

**Fix.** Each check of the backup begins by reading both copies of every list. It stores a lost one again from the other or from memory, and counts that as damage. A list that nobody has is not counted, since a store that was empty when the venue moved there needs none, and any object that does need it fails by itself.

**Test.** `the_archives_store_the_lists_of_a_retired_key_again`.

**Cost.** For each retired key, each check reads 32 bytes for every object that the store then held, and the archives keep half of that in memory.
