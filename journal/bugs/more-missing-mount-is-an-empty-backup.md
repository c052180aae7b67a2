# A folder of the store on a missing mount was listed as empty

**Found by** an independent test, by a model, that followed up leads and known issues. With `backup/0` a link to an unmounted volume, `recover` exited with 0 and kept 3 to 5 of 23 transactions that were backed up.

**Cause.** A read told a dead link from a missing file, but a listing took every `ENOENT` for a folder that had been deleted meanwhile. A listing from above showed the link as one empty object, whose name no caller knew.

**Fix.** A listing through such a link, or of a folder that holds one, is refused and names it. A dead link does not say whether it stood for a file or a folder, and one bad file must not hide the others. The venue's folders are each named by one word or number, so only a link with such a name fails the listing.

**The obvious fix is half of one.** Checking only the folder that is asked for mends `backup/0`, but leaves `transactions/000000` looking empty in a listing of `transactions`.

**Test.** `a_folder_on_a_missing_mount_is_not_listed_as_empty`.

**Cost.** A stray dead link with such a name stops storing until it is removed.
