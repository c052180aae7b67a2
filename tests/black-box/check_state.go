package main

// Promises 2 and 4: the model executes the log, and at each point must agree with every result, read and root.

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/blake3"

	"keelhaul/independent-check/model"
)

// A stop compares something with the state after one sequence number, and tells the books of the stretch in which that lies.
type stop func(*books, *model.State)

func (c *checker) stops(tabs []*tab) map[uint64][]stop {
	stops := map[uint64][]stop{}
	at := func(seq uint64, compare stop) {
		if c.hold("4 nothing that was shown lies beyond the last log", seq <= uint64(len(c.Log)), "%d", seq) {
			stops[seq] = append(stops[seq], compare)
		}
	}
	scheduleStatements(tabs, at)
	for i := range c.Queries {
		if q := &c.Queries[i]; q.Code == "ok" {
			at(q.Seq, func(b *books, state *model.State) { b.compareQuery(q, state) })
		}
	}
	for i := range c.Parts {
		if part := &c.Parts[i]; part.Code == "ok" {
			at(part.Seq, func(b *books, state *model.State) { b.comparePart(part, state) })
		}
	}
	for i := range c.Looks {
		if look := &c.Looks[i]; look.Code == "ok" {
			at(look.Seq, func(b *books, state *model.State) { b.compareLook(look, state) })
		}
	}
	for _, h := range c.headers {
		at(h.last, func(b *books, _ *model.State) {
			same := blake3.Sum256(b.batchTransactions) == h.transactions && blake3.Sum256(b.batchResults) == h.result
			b.hold("3 every header has the hashes of what was sent, and of the model's results", same, "batch %d", h.number)
			b.batchTransactions, b.batchResults = b.batchTransactions[:0], b.batchResults[:0]
		})
	}
	for _, p := range c.Proofs {
		if p.Code == "ok" && p.Batch > 0 && c.hold("3 a proof names a batch on the ledger", p.Batch <= uint64(len(c.headers)), "%+v", p) {
			at(c.headers[p.Batch-1].last, func(b *books, state *model.State) {
				b.hold("4 a proof's amount is the balance after its batch", p.Amount == state.Balance(p.Account, p.Asset), "%+v", p)
				b.hold("4 a proof's bytes lead from its amount to the root on the ledger", p.leadsTo(c.headers[p.Batch-1].root), "%+v", p)
			})
		}
	}
	for _, e := range c.Exports {
		at(e.Seq, func(b *books, state *model.State) {
			b.hold("4 `export balances` writes the state after exactly its seq", blake3.Sum256(state.BalancesFile()) == e.Digest, "%d %v", e.Seq, e.Span)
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

// A stretch is a part of the log that holds whole requests and whole batches. The last one has no end,
// so that whatever was shown of a transaction beyond the log belongs to some stretch too.
type stretch struct {
	first, next uint64
	chunks      []int
}

func (c *checker) stretches() []stretch {
	const count, lengthMin = 40, 60_000
	endsBatch := map[uint64]bool{}
	for _, h := range c.headers {
		endsBatch[h.last] = true
	}
	stretches, seq := []stretch{{first: 1}}, uint64(0)
	for _, id := range c.order {
		if last := &stretches[len(stretches)-1]; endsBatch[seq] && seq >= last.first+uint64(max(len(c.Log)/count, lengthMin)) {
			last.next = seq + 1
			stretches = append(stretches, stretch{first: seq + 1})
		}
		last := &stretches[len(stretches)-1]
		last.chunks, seq = append(last.chunks, id), seq+uint64(c.Chunks[id].Count)
	}
	stretches[len(stretches)-1].next = math.MaxUint64
	return stretches
}

// replay executes the log twice. One model runs ahead, and takes the log's word for which transactions failed and what rules charged.
// It gives the roots, and leaves a copy of its state at the start of each stretch. Others go on from those copies, side by side,
// and believe nothing. So the first thing in the log that is not true is found by a model whose state is still right.
func (c *checker) replay() {
	tabs, stretches := c.openTabs(), c.stretches()
	stops, state := c.stops(tabs), model.Genesis()
	all, headers := make([]*books, len(stretches)), map[uint64]header{}
	for _, h := range c.headers {
		headers[h.last] = h
	}
	var group sync.WaitGroup
	turns := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))
	for i, s := range stretches {
		start := state.Clone()
		group.Go(func() {
			turns <- struct{}{}
			all[i] = c.openBooks(s, tabs)
			all[i].replayStretch(start, stops)
			<-turns
		})
		c.runAhead(s, state, headers)
	}
	group.Wait()
	c.closeBooks(all, tabs, state)
}

// parsed gives a stretch's transactions in their order, while other cores make the next ones.
func (c *checker) parsed(s stretch) <-chan chan [][]tx {
	const chunksAtOnce = 256
	promises := make(chan chan [][]tx, 16)
	go func() {
		defer close(promises)
		for ids := range slices.Chunk(s.chunks, chunksAtOnce) {
			promise := make(chan [][]tx, 1)
			promises <- promise
			go func() {
				var requests [][]tx
				for _, id := range ids {
					requests = append(requests, c.transactions(id, &c.Chunks[id]))
				}
				promise <- requests
			}()
		}
	}()
	return promises
}

func (c *checker) runAhead(s stretch, state *model.State, headers map[uint64]header) {
	seq := s.first - 1
	for promise := range c.parsed(s) {
		for _, txs := range <-promise {
			for i := range txs {
				if entry := &c.Log[seq]; entry.Status.String() == "ok" {
					state.Follow(&txs[i], entry.Charged)
				}
				seq++
				if h, ends := headers[seq]; ends {
					root := state.Root()
					c.hold("3 every root on the ledger is the model's", root == h.root, "batch %d has %x, not %x", h.number, h.root, root)
				}
			}
		}
	}
}

func (b *books) replayStretch(state *model.State, stops map[uint64][]stop) {
	seq := b.first - 1
	stopHere := func() {
		for _, compare := range stops[seq] {
			compare(b, state)
		}
	}
	if seq == 0 {
		stopHere()
	}
	var text []byte
	results := map[string]int{}
	for _, id := range b.chunks {
		chunk := &b.Chunks[id]
		txs, requestID := b.transactions(id, chunk), digestReference(chunk.ID, 0)
		for i := range txs {
			t, entry := &txs[i], &b.Log[seq]
			seq++
			text = t.AppendJSON(text[:0], true)
			status, amount := state.Apply(t)
			b.batchTransactions, b.batchResults = t.AppendCanonical(b.batchTransactions), model.AppendResult(b.batchResults, status, amount)
			results[status]++
			b.holdOften("1 the log has each transaction as it was sent", entry.Seq == seq && entry.Fingerprint == model.Fingerprint(text) && (chunk.ID == "" || entry.ID == requestID),
				func() string { return fmt.Sprintf("%d should be %s", seq, text) })
			b.holdOften("2 every result is the model's", entry.Status.String() == status && entry.Amount == amount,
				func() string { return fmt.Sprintf("%s gave %+v, not %s %d", text, entry, status, amount) })
			var reference uint32
			if chunk.Stream != "" {
				reference = digestReference(chunk.Stream, chunk.First+uint64(i))
			}
			b.enter(step{seq, t, chunk, reference, state})
			stopHere()
		}
	}
	for status, count := range results {
		b.counts["result: "+status] = count
	}
	b.closeStretch()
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
		// docs/reference/api.md lets the status be old while no majority is in reach.
		if before := c.acknowledgedBefore(status.Start); status.Code == "ok" && !slices.ContainsFunc(c.Troubled, status.overlaps) {
			c.hold("4 with no fault, the status covers all that was acknowledged", status.Executed >= before, "%d, not %d %s", status.Executed, before, status.describe())
		}
	}
}
