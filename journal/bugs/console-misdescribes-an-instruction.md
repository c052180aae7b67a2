# An instruction's page misled

**Found by** an independent test of the console, by a model.

**How it showed.** A broker who had yet to agree read that "the other side" was awaited. A settled instruction was "no such open instruction", and its printed name was taken for a stream.

**Cause.** The page passed on fixed words and the API's error.

**Fix.** It names the buyer or the seller, and finds a bare name. Of one that is not open it says that it has settled, was cancelled or was never given, and links to both statements. It cannot say which, since the state keeps no record of it.

**Test.** `an_instruction_names_whom_it_waits_for_and_missing_clerks_are_an_emergency`.

**Cost.** None.
