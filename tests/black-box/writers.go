package main

// The clients that submit: on streams, without them, in bursts, and wrongly on purpose.

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"keelhaul/independent-check/model"
)

const (
	streamWriters, looseWriters = 46, 10
	writeGap                    = 40 * time.Millisecond
	chunkMax                    = 1500
	hedgeAfter                  = 700 * time.Millisecond
	recoveryLimit               = 120 * time.Second // how long a cluster gets to heal
)

// A submission is a chunk and its id.
type submission struct {
	Chunk
	id int
}

func (r *run) newChunk(chunk Chunk) submission {
	return submission{chunk, keep(r, &r.record.Chunks, chunk)}
}

// submit makes one attempt.
func (r *run) submit(gateway int, parts ...submission) Attempt {
	if *clients && parts[0].ID == "" && rand.IntN(2) == 0 {
		return r.submitPacked(gateway, rand.IntN(2) == 0, parts...)
	}
	return r.submitJSON(gateway, r.Keys[parts[0].Broker], parts...)
}

func (r *run) submitJSON(gateway int, key string, parts ...submission) Attempt {
	var attempt Attempt
	head, body := parts[0], []byte("{")
	wantsLegs := head.id%16 == 1 && head.Text == ""
	if wantsLegs {
		body = append(body, `"legs":true,`...)
	}
	if head.Stream != "" {
		body = fmt.Appendf(body, `"stream":%q,"first":%d,`, head.Stream, head.First)
	} else if head.ID != "" {
		body = fmt.Appendf(body, `"id":%q,`, head.ID)
	}
	body = append(body, `"txs":[`...)
	for _, part := range parts {
		attempt.Chunks = append(attempt.Chunks, part.id)
		if part.Text != "" {
			body = append(append(body, strings.ReplaceAll(part.Text, "\n", ",")...), ',')
			continue
		}
		for _, t := range r.record.transactions(part.id, &part.Chunk) {
			body = append(t.AppendJSON(body, part.id%2 == 0 || t.By != part.Broker), ',')
		}
	}
	for _, t := range r.offence(head) {
		body = append(t.AppendJSON(body, true), ',')
	}
	var answer struct {
		Results  []shownEntry
		Replayed bool
	}
	attempt.Call = r.exchange(r.Gateways[gateway]+"/v1/transactions", key, append(body[:len(body)-1], "]}"...), &answer)
	attempt.Server, attempt.Replayed, attempt.Results = gateway, answer.Replayed, make([]Result, len(answer.Results))
	for i, result := range answer.Results {
		attempt.Results[i] = Result{result.Seq, result.Amount, model.StatusNamed(result.Status)}
		if wantsLegs {
			attempt.Legs = append(attempt.Legs, digestLegs(legsOf(result.Legs)))
		}
	}
	return r.keepAttempt(attempt)
}

// offence is what is added to a chunk so that it must be refused.
func (r *run) offence(s submission) []tx {
	switch {
	case s.Text != "":
	case s.Kind == "malformed":
		return []tx{{Op: "transfer", By: s.Broker, From: 7, To: 7, Asset: cash, Amount: 1}}
	case s.Kind == "too-early":
		return []tx{{Op: "set_feature_level", Level: 1000}} // which no release knows, so that it would stop every node for good
	case s.Kind == "forbidden" && s.id%2 == 0:
		return []tx{marker(0, 0)}
	case s.Kind == "forbidden":
		venues := dealer{r.record.World, rand.New(rand.NewPCG(0, uint64(s.id)))}.administration(0)
		venues.By = s.Broker
		return []tx{venues}
	}
	return nil
}

// submitSplit sends a request without a stream. If it is too costly to be taken whole, as many transactions go in smaller ones.
// Only a few of those are open at once, as each takes a connection, and the rest are given up if that takes long.
func (r *run) submitSplit(calls *sync.WaitGroup, broker uint32, count int) {
	const openMax, timeMax = 8, 2 * time.Second
	send := func(count int) Attempt {
		return r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "traffic", Broker: broker, Count: count}))
	}
	whole := send(count)
	if whole.Code != "too_large" {
		return
	}
	open := make(chan struct{}, openMax)
	for piece := smallerThan(whole.Fits); count > 1 && r.now() < whole.End+timeMax; count -= piece {
		size := min(piece, count)
		open <- struct{}{}
		calls.Go(func() { send(size); <-open })
	}
}

// smallerThan leaves a margin, as the next request has other transactions than the one of which so many would have fitted.
func smallerThan(fits int) int { return max(2, fits*3/4) }

func (r *run) keepAttempt(attempt Attempt) Attempt {
	for last, known := attempt.lastSeq(), r.acknowledged.Load(); last > known; known = r.acknowledged.Load() {
		r.acknowledged.CompareAndSwap(known, last)
	}
	keep(r, &r.record.Attempts, attempt)
	return attempt
}

func (a *Attempt) lastSeq() uint64 {
	if len(a.Results) == 0 {
		return 0
	}
	return a.Results[len(a.Results)-1].Seq
}

// settle sends a stream's request until it has results, or every attempt was refused. A slow attempt is
// left running beside the next. It gives the last answer, and whether the outcome is known.
func (r *run) settle(calls *sync.WaitGroup, parts ...submission) (Attempt, bool) {
	fresh := parts[len(parts)-1]
	answers, over := make(chan Attempt), make(chan struct{})
	defer close(over)
	gateway, open, inDoubt := r.anyGateway(), 0, fresh.isPiece() // the whole may still be sequenced
	send := func() {
		gateway, open = (gateway+1)%len(r.Gateways), open+1
		to := gateway
		calls.Go(func() {
			select {
			case answers <- r.submit(to, parts...):
			case <-over:
			}
		})
	}
	if send(); rand.IntN(25) == 0 {
		send() // a race through two gateways
	}
	codes := map[string]int{}
	for deadline := r.now() + recoveryLimit; r.now() < deadline; {
		if r.abandoned.Load() {
			return Attempt{}, false
		}
		select {
		case answer := <-answers:
			codes[answer.Code]++
			if open--; answer.Code == "ok" {
				return answer, true
			}
			if inDoubt = inDoubt || !answer.refused(); open == 0 && !inDoubt && answer.Code != notConnected {
				return answer, true
			}
			if inDoubt && fresh.Kind == "traffic" && fresh.Count > 1 && (answer.Code == "too_large" || *surges && !fresh.isPiece() && rand.IntN(2) == 0) {
				return r.settleInPieces(calls, fresh)
			}
			if open == 0 {
				time.Sleep(writeGap)
				send()
			}
		case <-time.After(hedgeAfter):
			send()
		}
	}
	r.fail("chunk %d had no outcome after %v, and these answers: %v", parts[0].id, recoveryLimit, codes)
	return Attempt{}, false
}

// settleInPieces does what docs/brokers/api.md asks when a request whose outcome is unknown has become `too_large`.
// Each half goes under the numbers that it had in the whole, and is halved again if need be.
func (r *run) settleInPieces(calls *sync.WaitGroup, whole submission) (answer Attempt, known bool) {
	front := whole.Chunk
	if front.Count /= 2; !whole.isPiece() {
		front.Piece = Piece{whole.id, whole.Count, 0}
	}
	back := front
	back.First, back.Count, back.Piece.Offset = front.First+uint64(front.Count), whole.Count-front.Count, front.Piece.Offset+front.Count
	halves := []submission{r.newChunk(front), r.newChunk(back)}
	r.lock.Lock()
	r.record.Pieces[whole.id] = []int{halves[0].id, halves[1].id}
	r.lock.Unlock()
	for _, half := range halves {
		if answer, known = r.settle(calls, half); !known {
			break
		}
	}
	return answer, known
}

// A pacer says how many transactions have come due.
type pacer struct {
	rate float64
	last time.Time
}

func (p *pacer) due() int {
	count := int(time.Since(p.last).Seconds()*p.rate + rand.Float64())
	p.last = time.Now()
	return min(max(count, 2), chunkMax)
}

// writeStream is one broker's desk. After a refusal it gives the same numbers to other transactions.
func (r *run) writeStream(calls *sync.WaitGroup, broker uint32, name string, rate float64) {
	var position struct{ Next uint64 } // not 1, if this load follows a recovery
	if !eventually(recoveryLimit, func() bool { return r.ask(r.anyGateway(), broker, "/v1/streams/"+name, nil, &position).Code == "ok" }) {
		r.fail("broker %d cannot learn where its stream stands", broker)
		return
	}
	pace, next := pacer{rate, time.Now()}, position.Next
	var done []submission
	for owed, piece := 0, chunkMax; !r.stopping.Load(); {
		if owed < 2 {
			time.Sleep(writeGap)
			owed, piece = pace.due(), chunkMax
		}
		fresh := r.newChunk(Chunk{Kind: "traffic", Stream: name, Broker: broker, First: next, Count: min(owed, piece)})
		parts := []submission{fresh}
		if len(done) > 0 && rand.IntN(25) == 0 {
			parts = []submission{done[len(done)-1], fresh} // partly used, and partly new
		}
		answer, known := r.settle(calls, parts...)
		seq := answer.lastSeq()
		if !known {
			return
		} else if answer.Code == "too_large" {
			piece = smallerThan(min(answer.Fits, fresh.Count))
			continue
		} else if owed -= fresh.Count; seq == 0 {
			continue
		}
		done, next = append(done, fresh), next+uint64(fresh.Count)
		old := done[rand.IntN(len(done))]
		switch draw := rand.IntN(100); {
		case draw < 25:
			calls.Go(func() { r.query(broker, seq*uint64(draw%2)) })
		case draw < 27:
			r.readPosition(broker, name, next)
		case draw < 30:
			calls.Go(func() { r.submit(r.anyGateway(), old) })
		case draw < 32:
			calls.Go(func() { r.misbehave(old.Chunk) })
		case draw < 34:
			calls.Go(func() { r.lookUpReference([]submission{old, fresh}[draw%2]) })
		}
	}
}

// misbehave sends a request that must be refused whole.
func (r *run) misbehave(used Chunk) {
	wrong := used
	wrong.Piece = Piece{}
	switch draw := rand.IntN(4); {
	case draw == 0:
		wrong.Kind, wrong.First = "out_of_order", 1<<40
	case draw == 1:
		wrong.Kind, wrong.Stream = "malformed", ""
	case draw == 2 && used.Broker != 0:
		wrong.Kind, wrong.Stream = "forbidden", ""
	default:
		wrong.Kind = "stream_conflict"
	}
	r.submit(r.anyGateway(), r.newChunk(wrong))
}

// writeLoose is open loop and has no stream, so it sends each request once.
func (r *run) writeLoose(calls *sync.WaitGroup, rate float64) {
	pace := pacer{rate, time.Now()}
	r.repeat(writeGap, func() {
		count := pace.due()
		calls.Go(func() { r.submitSplit(calls, rand.Uint32N(brokers+1), count) })
	})
}

// repeatOld sends acknowledged requests again, also while every desk is stuck.
func (r *run) repeatOld(calls *sync.WaitGroup) {
	r.repeat(writeGap, func() {
		r.lock.Lock()
		defer r.lock.Unlock()
		attempt := r.record.Attempts[rand.IntN(len(r.record.Attempts))]
		old := submission{r.record.Chunks[attempt.Chunks[0]], attempt.Chunks[0]}
		if attempt.Code == "ok" && old.Stream != "" {
			calls.Go(func() { r.submit(r.anyGateway(), old) })
		}
	})
}

// burst offers four seconds' worth of transactions within a quarter of a second.
func (r *run) burst(calls *sync.WaitGroup, rate float64) {
	const requests = 64
	for range requests {
		calls.Go(func() { r.submitSplit(calls, rand.Uint32N(brokers+1), min(8000, 2+int(4*rate/requests))) })
		time.Sleep(4 * time.Millisecond)
	}
}

func (r *run) startWriters(calls *sync.WaitGroup, rate float64) {
	const burstGap = 13 * time.Second
	each := rate / (streamWriters + looseWriters)
	for i := range uint32(streamWriters) {
		broker, name := i+1, "desk" // brokers share a name, which must not mix their streams
		if broker > brokers {
			broker, name = 0, fmt.Sprint("venue-", i)
		}
		calls.Go(func() { r.writeStream(calls, broker, name, each) })
	}
	for range looseWriters {
		calls.Go(func() { r.writeLoose(calls, each) })
	}
	calls.Go(func() { r.repeatOld(calls) })
	if *ids {
		calls.Go(func() { r.writeWithIDs(calls, rate/2) })
	}
	if *surges {
		calls.Go(func() { r.repeat(0, r.surgeByTheClock) })
	}
	r.startHostility(calls, rate)
	r.startRarities(calls)
	calls.Go(func() {
		for !eventually(burstGap, r.stopping.Load) {
			r.burst(calls, rate)
		}
	})
}
