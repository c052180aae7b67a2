# Feeds that caught up delayed the live ones

**Found by** an independent test of the core, by a model.

**How it showed.** While a feed caught up at each of six gateways, another broker's live feed was 200 to 260 ms late. On three crowded cores it was 1,485 ms.

**Cause.** The gateways of a site ask one archive, whose one splitter took questions in turn. Each live page waited behind a full page for each gateway that was behind.

**Fix.** Late pages have their own queue and two threads. They hold only the entries of brokers that are late. The same case now gives 4 to 6 ms.

**Test.** `a_live_page_is_answered_before_the_late_ones_that_wait`.

**Cost.** An archive has two more threads once a feed has been late, and catching up can take two of its cores.
