# An S3 store lay under another prefix than the one given

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. `zürich~1` was written as `z%C3%BCrich%7E1`, where no query and no rule of the bucket looked.

**Cause.** The library percent-encodes a prefix, and drops its empty parts.

**Fix.** A new store is refused if the library would change its prefix, and the message gives both forms. One that exists opens as before.
To write the prefix as given would make one URL name two places, with older nodes in the other.

**Test.** `a_prefix_that_would_be_rewritten_is_refused_unless_the_store_exists`.

**Cost.** New stores cannot have such prefixes.
