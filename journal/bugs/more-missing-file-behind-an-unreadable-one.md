# `recover` missed a lost file of the tables behind one that it could not read

**Found by** an independent test, by a model, that followed up leads and known issues. `recover` exited with 0, and the lost file's entries then got `pruned`, although the base ledger had them.

**Cause.** A hole was found only by comparing where one file ends with where the next begins. An unreadable file does not show its end.

**Fix.** Behind such a file, the index and the names in `legs/` show where a file once began, and either is enough. The hole is then mended as any other, or the recovery refuses because that needs the unreadable file.

**What remains.** If the index and that file of `legs/` are lost or unreadable too, nothing shows the hole. The report still lists the tables as unreadable, and a recovery after the file is back finds it.

**Test.** `a_hole_is_found_behind_a_file_that_cannot_be_read`.

**Cost.** One more listing of `legs/` and reading of the manifests, only if a file is unreadable.
