# `init` took `east` and `East` for two sites

**Found by** an independent test from outside, by a model. A venue that the loss of one site would stop passed the check of sites.

**Cause.** Names of sites and hosts were compared as text.

**Fix.** A site keeps its first spelling, whatever the case of later ones. So does a host, also with a final dot or as another form of one IP address. To write every host in lower case would have been shorter, but it would move the nodes of a plan that has capitals, and give them new keys. So the plan's spelling wins.

**Test.** `two_spellings_of_a_site_or_a_host_are_one`.

**Cost.** None. Two DNS names of one machine are still two hosts.
