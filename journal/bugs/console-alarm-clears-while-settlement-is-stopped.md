# The console's alarm cleared while settlement was stopped

**Found by** an independent test of the console, by a model.

**How it showed.** Two ledgers were killed and one restarted. The frame went amber while `final` stood still. Red came back after two minutes, and a reload cleared it.

**Cause.** The page counted ledgers that were up, and kept its own timer.

**Fix.** It counts those that are ready. Its timer is deleted, since the posters and archives keep theirs.

**Test.** `the_alarm_stays_while_the_ledgers_are_up_but_not_ready`. New tests also cover a wrong batch, `certified`, TLS and a proxy.

**Cost.** None.
