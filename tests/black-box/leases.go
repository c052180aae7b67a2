package main

// A resolver splits its state among shards only when that is large and thousands of transactions wait, which no other scenario
// brings about. Here settings lower both bounds, and the metrics must show that the faults struck resolvers that worked on leases.

import (
	"sync"
	"sync/atomic"
	"time"
)

// A lifetimeCount sums a counter over all the lives of a node. It misses what a life counted after the last look.
type lifetimeCount struct{ total, last, lives uint64 }

func (t *lifetimeCount) see(value uint64) {
	if value == 0 { // the node is down, or has not begun
		return
	}
	if t.lives == 0 || value < t.last {
		t.last, t.lives = 0, t.lives+1
	}
	t.total, t.last = t.total+value-t.last, value
}

// expectingLeases watches each resolver while the faults are played.
func (o *operator) expectingLeases(faults func()) {
	const claim = "leases: each resolver executes at least one transaction in twenty on leased values"
	var over atomic.Bool
	var watchers sync.WaitGroup
	for _, p := range o.role("resolver") {
		watchers.Go(func() {
			var executed, leased lifetimeCount
			for ; !over.Load(); time.Sleep(200 * time.Millisecond) {
				leased.see(p.metric("leased_total"))
				executed.see(p.metric("transactions_total"))
			}
			o.say("%s executed %d transactions in %d lives, and leased %d in %d", p.Name, executed.total, executed.lives, leased.total, leased.lives)
			o.observe(claim, leased.total > executed.total/20, "%s leased %d of %d", p.Name, leased.total, executed.total)
		})
	}
	faults()
	over.Store(true)
	watchers.Wait()
}
