# Restarts in turn stop trading while the base ledger is away

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** The archives, the poster and the only gateway restarted one after another. The sequencers never stopped, but the gateway waited for the ledger.

**Cause.** [An earlier fix](gateway-serves-a-restored-venue-unchecked.md) made a gateway wait for a finding, and only those three roles remembered one.

**Fix.** The sequencers [remember it too](../receipts-for-the-log.md), for as long as the log has a leader.

**Test.** `sequencers_remember_a_check_only_while_the_log_runs_on`.

**Cost.** A longer ping and pong.
