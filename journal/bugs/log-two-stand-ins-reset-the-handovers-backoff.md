# A failing first site kept getting the lead back after 5 s

**Found by** an independent test of the log's fixes, by a model, as a lead from the code. We showed it in the simulation only.

**How it showed.** The first site lost the lead a second after each handover, and the two others replaced it in turn. It waited 5, 5, 10, 5, 20 and 5 s.

**Cause.** [Our earlier fix](log-first-site-gets-the-lead-back-ever-later.md) reset the delay if a replica had not led for 10 s. That counted the other stand-in's time for the first site's.

**Fix.** A replica resets its delay only when it has followed, for 10 s, a leader in the site for which it resigned.

**Test.** `the_first_site_waits_ever_longer_though_two_others_take_turns_at_replacing_it`. It failed before the fix.

**Cost.** None. Each replica still has its own delay, so with two stand-ins it doubles at every second handover.
