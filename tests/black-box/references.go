package main

// References and memos. They are part of a transaction's text, so the checks of the log, its pages and the feeds compare them too.

import (
	"fmt"
	"slices"
)

func referenceOf(chunk int) string { return fmt.Sprint("INV-", chunk) }

// annotate gives every other dealing of a request the same reference, and some a memo.
func annotate(chunk int, txs []tx) {
	for i := 1; i < len(txs); i += 2 {
		if t := &txs[i]; slices.Contains([]string{"transfer", "sweep", "trade", "subscribe", "redeem", "atomic"}, t.Op) {
			if t.Reference = referenceOf(chunk); i%4 == 1 {
				t.Memo = fmt.Sprint("Miete für März №", i)
			}
		}
	}
}

// showsNotes is docs/brokers/feed.md#what-a-broker-sees, for a broker that did not submit the transaction.
func showsNotes(t *tx, isOk bool, broker uint32, carrierOf carriers) bool {
	return isOk && t.Op != "atomic" && audienceOf(t, carrierOf)>>broker&1 == 1
}

// findReference looks up a request that has just been acknowledged, as its own broker and as one that it cannot concern.
func (r *run) findReference(request submission, answer Attempt) {
	var due []uint64
	for i, t := range r.record.transactions(request.id, &request.Chunk) {
		if t.Reference != "" {
			due = append(due, answer.Results[i].Seq)
		}
	}
	for broker, due := range map[uint32][]uint64{request.Broker: due, modestBroker: nil} {
		var found struct{ Entries []shownEntry }
		call := r.ask(r.anyGateway(), broker, "/v1/references/"+referenceOf(request.id), nil, &found)
		if _, passes := passingTroubles[call.Code]; passes {
			continue
		}
		var seqs []uint64
		for _, entry := range found.Entries {
			seqs = append(seqs, entry.Seq)
			keep(r, &r.record.Pages, Page{call, broker, entry.Seq, entry.Seq + 1, []Entry{entry.digest()}})
		}
		r.observe("references: a lookup gives all acknowledged entries that have it and that the caller may see, and no others",
			call.Code == "ok" && slices.Equal(seqs, due), "broker %d got %v of chunk %d, not %v %s", broker, seqs, request.id, due, call.describe())
	}
}
