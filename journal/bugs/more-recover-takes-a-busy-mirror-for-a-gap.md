# `recover` took a mirror's one failed answer for a missing body

**Found by** a review of the code, by a model, and then shown by an independent test: with one 503 from each mirror, `recover` listed all as whole and reported a gap. By reading, it could also write an annex as lost that a busy mirror had.

**Cause.** `.ok()?` made one thing of a 404, a 503 and a timeout.

**Fix.** Only a 404 or a missing file says that a mirror lacks a body. All mirrors are asked once, and those that failed are asked four more times if the body or its annex is still lacking. After that the recovery refuses, and names the mirror. One whose port is open, but which fails the first question, is listed as unreadable and counts in the same way.

**Not chosen.** To refuse for any unreadable mirror would let another firm's machine hold up a recovery that needs nothing from it.

**Test.** `a_body_is_lacking_only_once_every_mirror_has_said_so`.

**Cost.** None while some mirror gives each body. A mirror at whose port nothing listens is still listed as missing, and done without.
