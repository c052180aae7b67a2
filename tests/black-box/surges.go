package main

// A resolver works on several cores only while thousands of transactions wait. Surges bring that about, and faults strike in their midst.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	surgeGap, surgeTime         = 8 * time.Second, 600 * time.Millisecond
	surgeRequests, surgeRequest = 6, 4000
	parallelMetric              = "overlapped_total" // transactions that a resolver has executed while its other cores worked too
)

// cheapDealing has the usual conflicts over hot accounts, but keeps to cash and to the bonds that have no rule at first.
func (d dealer) cheapDealing(broker uint32) tx {
	costly := func(t tx) bool { return t.Asset >= firstBond && (t.Asset < firstBond+22 || t.Asset == firstFund) }
	for {
		if t := d.dealing(broker); !costly(t) && !slices.ContainsFunc(t.Txs, costly) {
			return t
		}
	}
}

func (r *run) surge() {
	var requests sync.WaitGroup
	for i := range uint32(surgeRequests) {
		broker := min(i, 1) * (1 + rand.Uint32N(brokers)) // the first is the venue's
		chunk := r.newChunk(Chunk{Kind: "traffic", Broker: broker, Count: surgeRequest, Cheap: true, Level: r.featureLevel.Load()})
		requests.Go(func() { r.submitPacked(r.anyGateway(), false, chunk) })
	}
	requests.Wait()
}

// surgeByTheClock begins at each multiple of surgeGap in Unix time, so that faults which are made elsewhere can be aimed at it.
func (r *run) surgeByTheClock() {
	time.Sleep(surgeGap - time.Duration(time.Now().UnixNano())%surgeGap)
	for end := r.now() + surgeTime; r.now() < end && !r.stopping.Load(); time.Sleep(5 * time.Millisecond) {
		r.surge()
	}
}

func surging() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		first := func(role string) []*process { return o.role(role)[:1] }
		strikes := []func(){
			func() { o.crash("kill", first("resolver"), nil) },
			func() { o.pause(first("resolver")) },
			func() { o.crash("lost-role", o.role("resolver"), nil) },
			func() { o.crash("kill", first("sequencer"), nil) },
			func() { o.pause(first("sequencer")) },
			func() { o.crash("lost-role", o.role("executor"), nil) },
			func() { o.crash("kill", first("gateway"), nil) },
			func() { o.crash("lost-role", o.role("archive"), nil) },
			func() { o.crash("kill-everything", o.all, nil) },
		}
		for i := range *rounds {
			plays = append(plays, func() { o.amidSurges(strikes[i%len(strikes)]) })
		}
		return plays
	})
}

// amidSurges sends one surge after another, and strikes when a resolver is seen to execute them in parallel.
func (o *operator) amidSurges(strike func()) {
	const afterwards = 300 * time.Millisecond
	inParallel := func() (total uint64) {
		for _, p := range o.all {
			if p.Role == "resolver" {
				total += p.metric(parallelMetric)
			}
		}
		return total
	}
	var over atomic.Bool
	var sender sync.WaitGroup
	before := inParallel()
	sender.Go(func() {
		for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
			o.surge()
		}
	})
	o.observe("surges: a resolver is executing in parallel when the fault strikes", eventually(serviceLimit, func() bool { return inParallel() > before }), "%s stays at %d", parallelMetric, before)
	time.AfterFunc(afterwards, func() { over.Store(true) })
	strike()
	sender.Wait()
}
