# A folder with the name of the next table file ended storing

**How it showed.** In a `file://` store, a folder at an object's name seemed to be that object, and could be neither read, replaced nor deleted. A file at a folder's name made every write below it fail.

**Cause.** A file system has one set of names for both, and a bucket has no folders.

**Fix.** A folder is no object, and a write moves whatever is in its way to `set-aside/in-the-way/`.

**Test.** `a_folder_in_an_objects_place_or_a_file_in_a_folders_is_set_aside` in [the stores' contract](../../crates/platform/store/tests/stores.rs).

**Cost.** A few more calls of `stat` for each write.
