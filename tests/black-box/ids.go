package main

// Requests with ids. They are sent as docs/brokers/connecting.md#writing-your-own-client says, except that one is given up
// once every gateway has refused it, so that the log can show whether the refusals were true.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An id of this age is never too old.
	idLife = time.Minute
	// A request in doubt is given up after this long.
	doubtMax = 5 * time.Minute
	// Brokers keep their requests for this long, which is far more than a disaster may lose.
	keepRequestsFor = 10 * time.Second
)

func newID(age time.Duration) string {
	ms := time.Now().Add(-age).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.IntN(1<<12), rand.IntN(1<<12), rand.Int64N(1<<48))
}

// A courier takes requests with ids to the gateways.
type courier struct {
	*run
	calls     *sync.WaitGroup
	lateAfter time.Duration  // when the next gateway gets a copy too
	hasSpares bool           // every request goes to the first gateway first
	shunned   []atomic.Int64 // for each gateway, until when new requests avoid it
}

func (r *run) newCourier(calls *sync.WaitGroup) *courier {
	return &courier{run: r, calls: calls, lateAfter: 250 * time.Millisecond, shunned: make([]atomic.Int64, len(r.Gateways))}
}

// choose takes a gateway that has not just been late, if there is one.
func (c *courier) choose() int {
	if c.hasSpares {
		return 0
	}
	first := c.anyGateway()
	for i := range c.shunned {
		if gateway := (first + i) % len(c.shunned); time.Duration(c.shunned[gateway].Load()) < c.now() {
			return gateway
		}
	}
	return first
}

// deliver sends copies until one settles the request, and gives that one, or else the last with no Fits.
func (c *courier) deliver(request submission) Attempt { return c.pursue(request, false) }

func (c *courier) pursue(request submission, inDoubt bool) (last Attempt) {
	gateways, first := len(c.Gateways), c.choose()
	answers, open := make(chan Attempt, gateways), 0
	for sent, deadline := 0, c.now()+doubtMax; c.now() < deadline && !c.abandoned.Load(); {
		var late <-chan time.Time
		gateway := (first + sent) % gateways
		if sent < gateways || inDoubt && open == 0 {
			if sent >= gateways {
				sleepBetween(1000, 2000)
			}
			c.calls.Go(func() { answers <- c.submit(gateway, request) })
			sent, open, late = sent+1, open+1, time.After(c.lateAfter)
		} else if open == 0 {
			break
		}
		select {
		case <-late:
			c.shunned[gateway].Store(int64(c.now() + time.Second))
		case last = <-answers:
			open, inDoubt = open-1, inDoubt || !last.refused()
			if last.Code == "ok" || last.Code == "expired" || last.Code == "too_large" && !inDoubt && open == 0 {
				return last
			}
		}
	}
	last.Fits = 0
	return last
}

// insist sends a request through any refusals, and says whether it has expired.
func (c *courier) insist(request submission) (expired bool) {
	var last Attempt
	if !eventually(time.Minute, func() bool { last = c.deliver(request); return last.Code == "ok" || last.Code == "expired" }) {
		c.fail("chunk %d still gets %s", request.id, last.describe())
	}
	return last.Code == "expired"
}

// writeWithIDs is open loop. Some ids go through two gateways at once, come again much later, come with other transactions, or are too old.
func (r *run) writeWithIDs(calls *sync.WaitGroup, rate float64) {
	c, pace := r.newCourier(calls), pacer{rate, time.Now()}
	var lock sync.Mutex
	var done []submission
	r.repeat(5*time.Millisecond, func() {
		request := r.newChunk(Chunk{Kind: "traffic", Broker: rand.Uint32N(brokers + 1), ID: newID(0), Count: min(pace.due(), 16)})
		calls.Go(func() {
			isEcho := rand.IntN(20) == 0
			if isEcho {
				for gateway := range r.Gateways {
					calls.Go(func() {
						if answer := r.submit(gateway, request); answer.Code != "ok" && !answer.refused() {
							c.pursue(request, true)
						}
					})
				}
			}
			answer := c.deliver(request)
			if answer.Code == "ok" && r.record.HasNotes && rand.IntN(10) == 0 {
				r.findReference(request, answer)
			}
			if answer.Code != "ok" || !isEcho {
				return
			}
			lock.Lock()
			done = append(done, request)
			old := done[rand.IntN(len(done))]
			lock.Unlock()
			if c.deliver(old); rand.IntN(8) == 0 {
				r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "id_conflict", Broker: old.Broker, ID: old.ID, Count: 2}))
				r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "expired", Broker: old.Broker, ID: newID(10 * idLife), Count: 2}))
			}
		})
	})
}

// requestsSince gives each broker's requests with ids that it has sent since some moment. No client runs meanwhile.
func (r *run) requestsSince(moment time.Duration) map[uint32][]submission {
	var ids []int
	for _, a := range r.record.Attempts {
		if chunk := &r.record.Chunks[a.Chunks[0]]; a.End >= moment && chunk.ID != "" && chunk.mayBeTaken() {
			ids = append(ids, a.Chunks[0])
		}
	}
	slices.Sort(ids)
	requests := map[uint32][]submission{}
	for _, id := range slices.Compact(ids) {
		chunk := r.record.Chunks[id]
		requests[chunk.Broker] = append(requests[chunk.Broker], submission{chunk, id})
	}
	return requests
}

// resend is step 4 of docs/brokers/after-a-recovery.md, for the kept, the lost and those in doubt alike.
func (r *run) resend(requests map[uint32][]submission) {
	var calls sync.WaitGroup
	defer calls.Wait()
	r.abandoned.Store(false)
	c := r.newCourier(&calls)
	for _, own := range requests {
		calls.Go(func() {
			for _, request := range own {
				if c.insist(request) {
					request.ID = newID(0)
					c.insist(r.newChunk(request.Chunk))
				}
			}
		})
	}
}
