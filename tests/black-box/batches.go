package main

// Brokers that send many requests with ids in one POST /v1/submissions. Each answer is recorded as an attempt of its own,
// so it is held to all that a plain call is.

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync"

	"keelhaul/independent-check/model"
)

// An order is a chunk under an id.
type order struct {
	submission
	uuid    string
	inDoubt bool
}

func (r *run) newOrder(kind string, broker uint32) order {
	return order{submission: r.newChunk(Chunk{Kind: kind, Broker: broker, Count: 2 + rand.IntN(3)}), uuid: newID(0)}
}

// listOf gives a chunk's transactions as JSON, with its offence.
func (r *run) listOf(s submission) []byte {
	var texts [][]byte
	for _, t := range append(r.record.transactions(s.id, &s.Chunk), r.offence(s)...) {
		texts = append(texts, t.AppendJSON(nil, true))
	}
	return fmt.Appendf(nil, "[%s]", bytes.Join(texts, []byte(",")))
}

// submitEach makes one call. If the call itself fails, that is the answer to each of its requests.
func (r *run) submitEach(gateway int, orders []order) []Attempt {
	var requests [][]byte
	for _, o := range orders {
		requests = append(requests, fmt.Appendf(nil, `{"id":%q,"txs":%s}`, o.uuid, r.listOf(o.submission)))
	}
	var reply struct {
		Answers []struct {
			Reply struct{ Results []shownEntry }
			Error struct {
				Code, Message, Share string
				Fits                 int
			}
		}
	}
	call := r.ask(gateway, orders[0].Broker, "/v1/submissions", fmt.Appendf(nil, `{"requests":[%s]}`, bytes.Join(requests, []byte(","))), &reply)
	if call.Code == "ok" && !r.observe("batches: a call has one answer for each request", len(reply.Answers) == len(orders), "%d for %d", len(reply.Answers), len(orders)) {
		call.Code = garbled
	}
	attempts := make([]Attempt, len(orders))
	for i, o := range orders {
		a := Attempt{Call: call, Chunks: []int{o.id}}
		if call.Code == "ok" {
			refusal := reply.Answers[i].Error
			a.Code, a.Message, a.Share, a.Fits = intern(cmp.Or(refusal.Code, "ok")), intern("in a batch: "+refusal.Message), intern(refusal.Share), refusal.Fits
			a.HTTP = statusOf(a.Code)
			for _, result := range reply.Answers[i].Reply.Results {
				a.Results = append(a.Results, Result{result.Seq, result.Amount, model.StatusNamed(result.Status)})
			}
		}
		attempts[i] = r.keepAttempt(a)
	}
	return attempts
}

// writeBatches mixes new requests with those in doubt, with repeats, with second copies, and with ones that must be refused.
func (r *run) writeBatches(calls *sync.WaitGroup, broker uint32) {
	var doubts, done []order
	r.repeat(writeGap, func() {
		orders, size := doubts, 1+rand.IntN(40)
		if doubts = nil; rand.IntN(100) == 0 {
			size = 1000
		}
		for len(orders) < size {
			switch draw := rand.IntN(50); {
			case draw == 0 && len(done) > 0:
				orders = append(orders, done[rand.IntN(len(done))])
			case draw == 1 && len(done) > 0:
				other := r.newOrder("id_conflict", broker)
				other.uuid = done[rand.IntN(len(done))].uuid
				orders = append(orders, other)
			case draw == 2 && len(orders) > 0:
				orders = append(orders, orders[rand.IntN(len(orders))])
			case draw == 3:
				orders = append(orders, r.newOrder([...]string{"malformed", "forbidden"}[rand.IntN(2)], broker))
			default:
				orders = append(orders, r.newOrder("traffic", broker))
			}
		}
		gateway := r.anyGateway()
		if rand.IntN(10) == 0 {
			calls.Go(func() { r.submitEach((gateway+1)%len(r.Gateways), orders) })
		}
		for i, answer := range r.submitEach(gateway, orders) {
			o := orders[i]
			if o.inDoubt = answer.Code != "ok" && (o.inDoubt || !answer.refused()); o.inDoubt && o.mayBeTaken() {
				doubts = append(doubts, o)
			} else if answer.Code == "ok" {
				done = append(done, o)
			}
		}
	})
}

func (r *run) startBatches(calls *sync.WaitGroup) {
	for broker := uint32(5); broker < 8; broker++ {
		calls.Go(func() { r.writeBatches(calls, broker) })
	}
	calls.Go(func() { r.crowdPython(8, "tasks", 300) })
	calls.Go(func() { r.crowdPython(9, "threads", 60) })
	calls.Go(func() { r.repeat(writeGap, r.readInPages) })
}
