# `recover` missed a lost file of the tables behind one that it could not read

**Found by** an independent test, by a model, that followed up leads and known issues. `recover` exited with 0, and the lost file's entries then got `pruned`, although the base ledger had them.

**Cause.** A hole was found only by comparing where one file ends with where the next begins. An unreadable file does not show its end.

**Fix.** Behind such a file, the index and the names in `legs/` show where a file once began, and either is enough. The hole is then mended as any other, or the recovery refuses because that needs the unreadable file.

That still missed the hole if the index and that file of `legs/` were lost too, as a later independent test showed on real processes. The mistake was to look for a sign of a hole. Now `recover` wants a sign that there is none: unless the index or `legs/` shows that an unreadable file reaches the next, it refuses and names the file. `--accept-lost-tables` takes the risk.

**Tests.** `a_hole_is_found_behind_a_file_that_cannot_be_read` and `an_unreadable_file_is_an_obstacle_if_nothing_shows_that_it_reaches_the_next`.

**Cost.** One more listing of `legs/` and reading of the manifests, only if a file is unreadable.
