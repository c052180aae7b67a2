# The metrics showed anybody which brokers were busy

**Found by** an independent test, by a model. A caller with no key read `broker_execution_ratio{broker="7"}` on a gateway's public port, though the status hid that from other brokers.

**Cause.** The status filtered its series, and the Prometheus page had no reader to filter for.

**Fix.** One function says who may see a series, and both call it. Every role's page must name its reader, and all but a gateway's name none, as only gateways know the keys. Today only they have such series.

**Not chosen.** Passing a scrape with a key through the usual check would answer a bad key with 401. But that check also fails while the gateway reaches no resolver, and after a recovery, and every alert would go dark just then. So a key that is in any doubt gets the public page.
A port of its own for the metrics would break every scraper and firewall rule.

**Test.** `the_metrics_name_a_broker_only_to_a_key_of_the_venues_and_refuse_nobody`, in [every_read.rs](../../crates/cli/tests/api/every_read.rs).
