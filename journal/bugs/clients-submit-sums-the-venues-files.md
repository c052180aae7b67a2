# A broker paid all of a small file of the venue's again, because the venue had also sent a large one

**Found by** an independent test of the clients, by a model.

**How it showed.** All 20 lines of the small file were scattered in the broker's unnamed one.

**Cause.** The log does not show a broker the venue's streams. So the command took all those files for one, and the third was of their sum.

**Fix.** Each of their requests is compared too, as the time of sequencing keeps those apart. If a third of a file is shared, so is a third of one of its requests.

**Test.** `a_broker_does_not_pay_again_one_of_the_venues_several_files`.

**Cost.** Those lines are hashed twice.

**What we weighed, and what is left.** One shared line of a request does not count, since a large file's request may hold only two of a broker's lines.
