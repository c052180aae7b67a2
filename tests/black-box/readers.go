package main

// The clients that read, from the gateways and from the base ledger.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelhaul/independent-check/model"
)

func (r *run) dealer() dealer {
	return dealer{r.record.World, rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// query reads accounts that are busy, and for the venue ones that lie on different shards.
func (r *run) query(broker uint32, minSeq uint64) {
	d, q := r.dealer(), Query{MinSeq: minSeq}
	for range 4 {
		q.Accounts = append(q.Accounts, d.client(cmp.Or(broker, d.broker())))
	}
	if broker == 0 {
		q.Accounts = append(q.Accounts, d.Uint32N(3))
	} else if q.Trespasses = d.IntN(50) == 0; q.Trespasses {
		q.Accounts = append(q.Accounts, d.client(d.otherBroker(broker)))
	}
	slices.Sort(q.Accounts)
	q.Accounts = slices.Compact(q.Accounts)
	r.send(q, broker)
}

func holdingsIn(balances map[uint32]string) []model.Holding {
	holdings := make([]model.Holding, 0, len(balances))
	for asset, text := range balances {
		amount, _ := strconv.ParseUint(text, 10, 64)
		holdings = append(holdings, model.Holding{Asset: asset, Amount: amount})
	}
	slices.SortFunc(holdings, func(a, b model.Holding) int { return cmp.Compare(a.Asset, b.Asset) })
	return holdings
}

func (r *run) send(q Query, broker uint32) bool {
	request := map[string]any{"accounts": q.Accounts}
	if q.MinSeq > 0 {
		request["min_seq"] = fmt.Sprint(q.MinSeq)
	}
	body, _ := json.Marshal(request)
	var answer struct {
		Seq      uint64 `json:",string"`
		Accounts []struct {
			Account  uint32
			Balances map[uint32]string
		}
	}
	q.Call = r.ask(r.anyGateway(), broker, "/v1/query", body, &answer)
	q.Seq, q.Holdings = answer.Seq, map[uint32][]model.Holding{}
	for _, account := range answer.Accounts {
		q.Holdings[account.Account] = holdingsIn(account.Balances)
	}
	keep(r, &r.record.Queries, q)
	return q.Code == "ok"
}

func (r *run) readPosition(broker uint32, stream string, expected uint64) {
	var answer struct{ Next uint64 }
	call := r.ask(r.anyGateway(), broker, "/v1/streams/"+stream, nil, &answer)
	keep(r, &r.record.Positions, Position{call, answer.Next, expected})
}

func (r *run) readPage(broker uint32, from, limit uint64) Page {
	var answer struct {
		Next    uint64 `json:",string"`
		Entries []shownEntry
	}
	call := r.ask(r.anyGateway(), broker, fmt.Sprintf("/v1/log?from=%d&limit=%d", from, limit), nil, &answer)
	page := Page{call, broker, from, answer.Next, nil}
	for _, entry := range answer.Entries {
		page.Entries = append(page.Entries, entry.digest())
		r.noteIfClerical(&entry, &page.Entries[len(page.Entries)-1])
	}
	return page
}

// lookUp reads one acknowledged transaction, and records it as a page of one entry.
func (r *run) lookUp() {
	var answer struct{ Entry shownEntry }
	seq := r.acknowledged.Load()
	call := r.ask(r.anyGateway(), 0, fmt.Sprint("/v1/transactions/", seq), nil, &answer)
	keep(r, &r.record.Pages, Page{call, 0, seq, seq + 1, []Entry{answer.Entry.digest()}})
}

// These show which parts of the system a run has reached.
var watchedMetrics = []string{"traces_validated_total", "reruns_balance_total", "checkpoints_total", "log_pruned_index",
	"log_repairs_total", "damaged_files_total", "pruned_seq", "stream_diverged", "halted_batch", "roots_contradicted_total", "verdicts_contradicted_total", parallelMetric}

func (r *run) readStatus() Status {
	var answer struct {
		Status
		Nodes []struct{ Metrics map[string]float64 }
	}
	const absent = math.MaxUint64
	answer.Final = absent
	answer.Call = r.ask(r.anyGateway(), 0, "/v1/status", nil, &answer)
	if answer.HasFinal = answer.Final != absent; !answer.HasFinal {
		answer.Final = 0
	}
	keep(r, &r.record.Statuses, answer.Status)
	r.lock.Lock()
	defer r.lock.Unlock()
	speculating := 0
	for _, node := range answer.Nodes {
		for _, name := range watchedMetrics {
			r.record.Peaks[name] = max(r.record.Peaks[name], int(node.Metrics[name]))
		}
		if node.Metrics["rule_cost_total"] > 0 {
			speculating++
		}
	}
	r.record.Peaks["executors that ran rules"] = max(r.record.Peaks["executors that ran rules"], speculating)
	return answer.Status
}

func (r *run) readProof() {
	d, proof := r.dealer(), Proof{}
	proof.Call = r.ask(r.anyGateway(), 0, fmt.Sprintf("/v1/proof?account=%d&asset=%d", d.client(d.broker()), cash), nil, &proof)
	keep(r, &r.record.Proofs, proof)
}

// readLedger asks any replica for entries.
func (r *run) readLedger(from uint64) (Head, []LedgerEntry) {
	var answer struct {
		Head  Head
		Reply struct{ Entries []LedgerEntry }
	}
	r.lock.Lock()
	replica := rand.IntN(len(r.Ledgers))
	url := r.Ledgers[replica]
	r.lock.Unlock()
	answer.Head.Call = r.exchange(fmt.Sprintf("%s/v1/entries?from=%d&limit=8&pending=false", url, from), "", nil, &answer)
	answer.Head.Server = replica
	keep(r, &r.record.Heads, answer.Head)
	for _, entry := range answer.Reply.Entries {
		hash := entry.hash()
		r.lock.Lock()
		r.record.Seen[hash] = entry
		r.lock.Unlock()
	}
	return answer.Head, answer.Reply.Entries
}

func (r *run) startReaders(calls *sync.WaitGroup) {
	every := func(gap time.Duration, read func()) {
		calls.Go(func() { r.repeat(gap, func() { calls.Go(read) }) })
	}
	every(8*time.Millisecond, func() { r.query(rand.Uint32N(2)*rand.Uint32N(brokers+1), 0) })
	every(8*time.Millisecond, func() { r.query(rand.Uint32N(2)*rand.Uint32N(brokers+1), r.acknowledged.Load()) })
	every(100*time.Millisecond, func() { r.query(0, 1+rand.Uint64N(r.acknowledged.Load()+2000)) })
	every(200*time.Millisecond, func() { r.readStatus() })
	every(200*time.Millisecond, r.readProof)
	every(200*time.Millisecond, r.lookUp)
	every(100*time.Millisecond, r.readAccount)
	every(500*time.Millisecond, r.readAssets)
	every(250*time.Millisecond, r.sampleStatement)
	if r.store != "" {
		calls.Go(func() { r.repeat(5*time.Second, r.countStored) })
	}
	every(60*time.Millisecond, func() {
		newest := r.acknowledged.Load()
		from := [...]uint64{newest, 1 + rand.Uint64N(newest)}[rand.IntN(2)]
		keep(r, &r.record.Pages, r.readPage(rand.Uint32N(2)*rand.Uint32N(brokers+1), from, 100))
	})
	calls.Go(func() {
		from := uint64(1)
		r.repeat(250*time.Millisecond, func() {
			if head, entries := r.readLedger(from); head.Code == "ok" {
				from = min(from+uint64(len(entries)), head.Finalized.Height+1)
			}
		})
	})
}

// watchGateway finds out when a gateway was away, for runs in which someone else makes the faults.
func (r *run) watchGateway(gateway int, over func() bool) {
	for ; !over(); time.Sleep(100 * time.Millisecond) {
		if call := r.exchange(r.Gateways[gateway]+"/health", "", nil, nil); call.HTTP == 0 || call.End-call.Start > time.Second {
			r.noteAbsence(gateway, call.Span)
		}
	}
}

func (r *run) noteAbsence(gateway int, span Span) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.record.Absences[gateway] = append(r.record.Absences[gateway], span)
}
