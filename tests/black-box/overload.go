package main

// More small calls over HTTP/1.1 than the venue can execute, each on whatever connection is free, or a new one.

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// overloadOfPlainCalls has no fault. The record's usual claims hold each call to its results or an explicit refusal, within 5 s.
func overloadOfPlainCalls() (bool, error) {
	const claim = "5 under an overload of plain calls some are served and some refused, and service goes on"
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			plays = append(plays, func() {
				served, refused := o.offerCalls(4000*(i+1), 6*time.Second)
				o.say("%d calls were served, and %d refused", served, refused)
				// The first rates may be within a quick machine's capacity, but the last must be an overload.
				o.observe(claim, served > 0 && (refused > 0 || i+1 < *rounds), "%d served and %d refused", served, refused)
				o.expectService(claim, "afterwards")
			})
		}
		return plays
	})
}

// offerCalls is open loop. It holds back only where this process would run out of files.
func (r *run) offerCalls(perSecond int, duration time.Duration) (served, refused int64) {
	const openMax = 8000
	var calls sync.WaitGroup
	var results, refusals atomic.Int64
	open := make(chan struct{}, openMax)
	for made, began := 0, time.Now(); time.Since(began) < duration; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * float64(perSecond)); made < due; made++ {
			open <- struct{}{}
			calls.Go(func() {
				chunk := r.newChunk(Chunk{Kind: "traffic", Broker: 1 + rand.Uint32N(brokers), Count: 2, Costly: true})
				if attempt := r.submit(r.anyGateway(), chunk); attempt.Code == "ok" {
					results.Add(1)
				} else if attempt.HTTP == 429 {
					refusals.Add(1)
				}
				<-open
			})
		}
	}
	calls.Wait()
	return results.Load(), refusals.Load()
}
