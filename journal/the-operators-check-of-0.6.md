# The operator's check of 0.6

A model that wrote none of the engine read the last changes before 0.6, and ran [the careless operator](../tests/careless-operator/README.md) and the reproductions of old bugs on a release build of dc4f5b04. **It found no loss, and no false result, balance or entry.** Once, `published` went back. It shows little about time, because the machine was saturated throughout.

## Reading

It read the changes to the crates from aaf7d2d3 to dc4f5b04, but for ISO 20022, and found no fault.

- **Feeds and queries.** The hand-written encodings give the same bytes. A page that is fetched ahead is vouched for like any other, and a feed's cursor alone decides what is next.
- **Statements.** The lists of parties leave out `issue` and take one date for a bundle. That is safe, since only the venue can send `issue` or `set_date`, and such bundles are decoded whole.
- **An unreadable copy of the epochs** now counts as a damaged one. So a floor is forgotten if the archives' disks lack it and every copy in the store that has it is unreadable. Before, the logs waited. That case was not run.
- **Changed tests** are as strict as before, with two exceptions. edc96557 left no test of a payment's dry run on a split book, and one has since been added. 263fc7ab dropped the only assertion that a calm client pings twice a second, which is back too.

## New scenarios

| scenario | outcome |
|---|---|
| [An older release's book](../tests/careless-operator/old_book_scenarios.py): five readers' feeds over gRPC and HTTP, about 70 statements and ten reports, against the black box's model. Once from the tables, and once from blocks that were never stored | kept from each of 48b8ed49, 2b2a973a and 998d44d5. `fails.csv` is not judged, and 48b8ed49's blocks pass through its migration |
| [Seven floods](../tests/careless-operator/flood_scenarios.py) of one attacker beside 600 brokers | kept, under 1 GiB. On c9622e5f the gateways peaked at 790 and 744 MiB, with up to 548 MiB in huge pages. No run without huge pages was made |
| A left-out sequencer or ledger wakes, and no copy of the epochs in the store can be read | kept |

Five drafts of the first failed by their own faults: a broker that never trades has no payments, and the tables are written within seconds, however long a slot is.

## The runs

They had twelve cores, and at times others took most of those. The first attempt was on a disk that was saturated, and was abandoned after four scenarios, all kept. **All the rest had their venues in memory,** so only the scenarios of lost power, which use images of ext4, say anything of flushes. The seed was 1.

Of all 163 scenarios, with upgrades from 998d44d5, 136 were kept, one showed its known bug, and 26 failed. The brokers were told of 3.9 million transactions, through 5,706 kills and 88 recoveries. Most that failed were run once more, unchanged:

| failed | cause | second run |
|---|---|---|
| `upgraded_while_publishing` | **The product's.** Two seconds after the upgrade, both gateways' `published` fell from 2,738 to 2,301, which was `final`, for one poll. The ledger rewrote nothing. The cause was not found | an earlier one was kept |
| `corrected_under_load`, `interrupted_submit`, `level_2_through_faults`, `store_or_ledger_away`, `resumed_while_resizing`, `five_resume_beside_two_archives`, `started_on_ledgers_that_outran_the_floor`, `resumes_amid_faults`, `without_posters`, `deafened_gateway`, `stalling_leaders`, `stalling_leaders_of_five`, `storm`, `storm_with_pruning`, `overruled_tail`, `tables_lost_for_good` | answers took over 5 s | kept |
| `disks_fill_with_no_fault` | the same | none |
| `recovered_between_resumes`, `recovered_on_ledgers_that_outran_the_floor` | `recover` said to run it again, as the starved ledgers had lost their leader | kept |
| `slow_rule`, `slow_rule_beside_honest_brokers` | refusals, as [are known](../docs/known-issues.md) on busy cores | kept |
| `depository_through_kills` | [The clerks were still behind](../docs/known-issues.md#clerks) a minute after the load. Results and positions equalled serial execution | none |
| `national_loses_power` | An archive was still compressing again after 90 s, which is a known issue. Its record was not judged | none |
| `falsified_record` | The script's: one lie was stamped too early to be a lie. That is now mended | kept |
| `depository_loses_power` | The script's: it put `set_date` within a request, which level 4 refuses. The mended one got past that point, and was stopped unjudged when time ran out. | failed alike |

Of the nine upgrades from each of 48b8ed49 and 2b2a973a, six were kept at once. Five of the other six had late answers, and were kept in a second run. `upgraded_while_publishing` leaves out the migration that 48b8ed49 needs, so the sequencers rightly refused to start.

Starvation was shown, and not assumed. The same page of 20,000 entries took 1.8 to 2.9 s from 998d44d5 and 1.0 to 2.6 s from this build, side by side, and both releases' threads waited 40 to 90 times as long for a core as they ran. An answer that is only late does not end a scenario, so those still passed the whole judgement of their record.
Our own first guess was wrong once: `depository_loses_power` looked starved, and failed again at the same count.

## The reproductions of old bugs

Of 210 scripts, 145 passed on this build, and 37 more ran only on c9622e5f and passed there. The clients' scripts and some others had to be adapted first, mostly since `submit` now needs a name, and payments need level 4.

- **Four show, each by a documented change:** a struck order earns the coupon, keys need approval after a recovery, a client no longer allows for a gateway of 0.4, and 0.4 no longer reads the files of `init`.
- **17 could not be set up.** Eight need what 0.6 removed: files without a name, `--abandon`, `resumptions.json`, or two releases side by side. Two were not adapted. Seven ran out of time or missed their moment; for one of those, pruning was as slow with 998d44d5.
- **Seven were not run:** four of overload and pauses, and those of far regions, a slow rule and moving accounts.
