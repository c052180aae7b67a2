package main

// Brokers that read the past as fast as they can are slowed down, as docs/operators/overload.md says. Their other calls must be answered in time all the same.

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// catchingUp has no fault. The usual clients go on, and the record holds each of their calls to its deadline.
func catchingUp() (bool, error) {
	const claim, pastMin = "feeds: service goes on while many brokers read the past", 400_000
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			plays = append(plays, func() {
				o.observe(claim, eventually(recoveryLimit, func() bool { return o.acknowledged.Load() >= pastMin }), "the past is too short")
				o.observe(claim, o.readThePast(i%len(o.Gateways)) > 0, "no feed gave anything")
				o.expectService(claim, "afterwards")
			})
		}
		return plays
	})
}

// readThePast has ten brokers open half as many feeds as they may, each from the first transaction. It gives the bytes that came.
func (r *run) readThePast(gateway int) int64 {
	const readers, feedsEach, duration = 10, 8, 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var bytes atomic.Int64
	var feeds sync.WaitGroup
	for i := range uint32(readers * feedsEach) {
		feeds.Go(func() {
			if response, err := r.openFeed(ctx, gateway, 1+i%readers, 0); err == nil {
				defer response.Body.Close()
				if count, _ := io.Copy(io.Discard, response.Body); response.StatusCode == 200 {
					bytes.Add(count)
				}
			}
		})
	}
	feeds.Wait()
	r.say("the feeds of gateway %d gave %d bytes", gateway, bytes.Load())
	return bytes.Load()
}
