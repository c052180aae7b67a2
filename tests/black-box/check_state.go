package main

// Promises 2 and 4: the model executes the log, and at each point must agree with every result, read and root.

import (
	"fmt"
	"slices"

	"github.com/zeebo/blake3"

	"keelhaul/independent-check/model"
)

// stops lists what to compare with the state after each sequence number.
func (c *checker) stops(books *books) map[uint64][]func(*model.State) {
	stops := map[uint64][]func(*model.State){}
	at := func(seq uint64, compare func(*model.State)) {
		if c.hold("4 nothing that was shown lies beyond the last log", seq <= uint64(len(c.Log)), "%d", seq) {
			stops[seq] = append(stops[seq], compare)
		}
	}
	books.scheduleStatements(at)
	for _, q := range c.Queries {
		if q.Code == "ok" {
			at(q.Seq, func(state *model.State) { c.compareQuery(&q, state) })
		}
	}
	for _, h := range c.headers {
		at(h.last, func(state *model.State) {
			root := state.Root()
			c.hold("3 every root on the ledger is the model's", root == h.root, "batch %d has %x, not %x", h.number, h.root, root)
			same := blake3.Sum256(c.batchTransactions) == h.transactions && blake3.Sum256(c.batchResults) == h.result
			c.hold("3 every header has the hashes of what was sent, and of the model's results", same, "batch %d", h.number)
			c.batchTransactions, c.batchResults = c.batchTransactions[:0], c.batchResults[:0]
		})
	}
	for _, p := range c.Proofs {
		if p.Code == "ok" && p.Batch > 0 && c.hold("3 a proof names a batch on the ledger", p.Batch <= uint64(len(c.headers)), "%+v", p) {
			at(c.headers[p.Batch-1].last, func(state *model.State) {
				c.hold("4 a proof's amount is the balance after its batch", p.Amount == state.Balance(p.Account, p.Asset), "%+v", p)
				c.hold("4 a proof's bytes lead from its amount to the root on the ledger", p.leadsTo(c.headers[p.Batch-1].root), "%+v", p)
			})
		}
	}
	for _, e := range c.Exports {
		at(e.Seq, func(state *model.State) {
			c.hold("4 `export balances` writes the state after exactly its seq", blake3.Sum256(state.BalancesFile()) == e.Digest, "%d %v", e.Seq, e.Span)
		})
	}
	return stops
}

func (c *checker) compareQuery(q *Query, state *model.State) {
	const claim = "4 a query shows the state after exactly its seq"
	for _, account := range q.Accounts {
		if got, listed := q.Holdings[account]; !listed || !slices.Equal(got, state.Holdings(account)) {
			c.hold(claim, false, "account %d at %d: %v, not %v %s", account, q.Seq, got, state.Holdings(account), q.describe())
			return
		}
	}
	c.hold(claim, true, "")
}

func (c *checker) replay() {
	state, books := model.Genesis(), c.openBooks()
	stops := c.stops(books)
	for _, compare := range stops[0] {
		compare(state)
	}
	var seq uint64
	var text []byte
	for _, id := range c.order {
		chunk := &c.Chunks[id]
		for i, t := range c.transactions(id, chunk) {
			entry := &c.Log[seq]
			seq++
			text = t.AppendJSON(text[:0], true)
			status, amount := state.Apply(&t)
			c.batchTransactions, c.batchResults = t.AppendCanonical(c.batchTransactions), model.AppendResult(c.batchResults, status, amount)
			c.counts["result: "+status]++
			c.holdOften("1 the log has each transaction as it was sent", entry.Seq == seq && entry.Fingerprint == model.Fingerprint(text),
				func() string { return fmt.Sprintf("%d should be %s", seq, text) })
			c.holdOften("2 every result is the model's", entry.Status == status && entry.Amount == amount,
				func() string { return fmt.Sprintf("%s gave %+v, not %s %d", text, entry, status, amount) })
			var reference uint32
			if chunk.Stream != "" {
				reference = digestReference(chunk.Stream, chunk.First+uint64(i))
			}
			books.enter(step{seq, &t, chunk, reference, state})
			for _, compare := range stops[seq] {
				compare(state)
			}
		}
	}
	books.close(state)
}

func (c *checker) checkFreshness() {
	for _, q := range c.Queries {
		if before := c.acknowledgedBefore(q.Start); q.Code == "ok" && q.MinSeq == 0 {
			c.hold("4 a query covers all that was acknowledged before it", q.Seq >= before, "%d, not %d %s", q.Seq, before, q.describe())
		} else if q.Code == "ok" {
			c.hold("4 a query covers its min_seq", q.Seq >= q.MinSeq, "%d, not %d %s", q.Seq, q.MinSeq, q.describe())
		}
	}
	for _, e := range c.Exports {
		before := c.acknowledgedBefore(e.Start)
		c.hold("4 `export balances` covers all that was acknowledged before it", e.Seq >= before, "%d, not %d %v", e.Seq, before, e.Span)
	}
	for _, p := range c.Positions {
		if p.Code == "ok" {
			c.hold("4 a stream's next covers its writer's acknowledgements", p.Next == p.Expected, "%d, not %d %s", p.Next, p.Expected, p.describe())
		}
	}
	for _, page := range c.Pages {
		if page.Code == "ok" { // every page was asked for from an acknowledged transaction
			c.hold("4 the log never ends before what was acknowledged", page.Next > page.From, "it ends before %d %s", page.From, page.describe())
		}
	}
	for _, status := range c.Statuses {
		// docs/api.md lets the status be old while no majority is in reach.
		if before := c.acknowledgedBefore(status.Start); status.Code == "ok" && !slices.ContainsFunc(c.Troubled, status.overlaps) {
			c.hold("4 with no fault, the status covers all that was acknowledged", status.Executed >= before, "%d, not %d %s", status.Executed, before, status.describe())
		}
	}
}
