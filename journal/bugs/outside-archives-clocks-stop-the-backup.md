# Archives with wrong clocks stopped the backup on S3

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. With the archives 20 minutes off, `backed_up` and `final` stood still.

**Cause.** S3 refuses a signature that is over 15 minutes from its own time, and the library signs only by the machine's clock.

**Fix.** If a refusal's `Date` is two minutes or more from the time that was signed, the call is signed again by that date, and so are later ones. The library's signer takes no time from outside, so we have our own.

**Tests.** `calls_are_signed_by_the_servers_clock_once_it_has_refused_this_machines`, and `for_the_same_time_it_makes_the_signature_that_the_library_does`.

**Cost.** One call is sent twice after each jump. The library still renews temporary credentials by the machine's clock, so a slow clock renews them late.
