package main

// Proof that the checks can fail: each forgery of a good record must break the claim that it aims at.

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// middle picks from the later half of a list the first item that fits.
func middle[T any](list []T, fits func(*T) bool) *T {
	for i := range list {
		if item := &list[(len(list)/2+i)%len(list)]; fits(item) {
			return item
		}
	}
	panic("the record has nothing to forge")
}

func looseAck(r *Record) *Attempt {
	return middle(r.Attempts, func(a *Attempt) bool { return a.Code == "ok" && r.Chunks[a.Chunks[0]].Stream == "" })
}

func goodQuery(r *Record) *Query {
	return middle(r.Queries, func(q *Query) bool { return q.Code == "ok" && q.MinSeq == 0 })
}

func entryWithHeaders(r *Record) *LedgerEntry {
	return middle(r.Chain, func(e *LedgerEntry) bool { p, _ := parsePosting(e.Payload); return len(p.headers) > 0 })
}

var forgeries = []struct {
	name, breaks string
	forge        func(*Record)
}{
	{"lose the log's tail", "an acknowledgement is in the last log", func(r *Record) { r.Log = r.Log[:looseAck(r).Results[0].Seq-1] }},
	{"change an acknowledged amount", "an acknowledgement is in the last log", func(r *Record) { looseAck(r).Results[1].Amount++ }},
	{"apply a request twice", "nothing is applied twice", func(r *Record) {
		a := looseAck(r)
		r.Log = append(r.Log, r.Log[a.Results[0].Seq-1:a.lastSeq()]...)
	}},
	{"swap two transactions", "each transaction as it was sent", func(r *Record) {
		long := middle(r.Attempts, func(a *Attempt) bool { return len(a.Chunks) == 1 && len(a.Results) > 2 })
		a, b := &r.Log[long.Results[1].Seq-1], &r.Log[long.Results[2].Seq-1]
		a.Fingerprint, b.Fingerprint = b.Fingerprint, a.Fingerprint
	}},
	{"sequence a late request early", "comes after all that was acknowledged", func(r *Record) { looseAck(r).Start = r.Load.End }},
	{"sequence a refused request", "refused request is never sequenced", func(r *Record) { looseAck(r).Code = "overloaded" }},
	{"change a result in the log and its answer alike", "every result is the model's", func(r *Record) {
		result := &looseAck(r).Results[1]
		result.Amount++
		r.Log[result.Seq-1].Amount++
	}},
	{"change a balance that was read", "state after exactly its seq", func(r *Record) {
		q := goodQuery(r)
		q.Holdings[q.Accounts[len(q.Accounts)-1]][0].Amount++
	}},
	{"serve a stale read", "query covers all that was acknowledged", func(r *Record) { goodQuery(r).Start = r.Load.End }},
	{"hide an entry of a page", "a page of the log", func(r *Record) {
		page := middle(r.Pages, func(p *Page) bool { return p.Broker == 0 && len(p.Entries) > 1 })
		page.Entries = page.Entries[1:]
	}},
	{"post an entry twice", "each batch follows the one before", func(r *Record) { r.Chain = append(r.Chain, *entryWithHeaders(r)) }},
	{"post a wrong root", "every root on the ledger", func(r *Record) {
		entry := entryWithHeaders(r)
		p, _ := parsePosting(entry.Payload)
		entry.Payload[strings.Index(string(entry.Payload), string(p.headers[0].root[:]))]++
	}},
	{"change a final body", "what was final stays", func(r *Record) {
		for _, entry := range r.Chain {
			entry.Payload[len(entry.Payload)-1]++
		}
	}},
	{"change a hash in a proof", "a proof's bytes", func(r *Record) {
		proof := middle(r.Proofs, func(p *Proof) bool { return p.Code == "ok" && p.Batch > 0 })
		proof.Proof = proof.Proof[:len(proof.Proof)-64] + strings.Repeat("0", 64)
	}},
	{"export other balances", "`export balances` writes", func(r *Record) { r.Exports[0].Digest[0]++ }},
	{"export old balances", "`export balances` covers", func(r *Record) { r.Exports[0].Seq-- }},
	{"follow to another root", "`audit --follow`", func(r *Record) { r.Followed[len(r.Followed)-1].Root = r.Followed[0].Root }},
	{"stop for a change", "changes need no stop", func(r *Record) { r.Faults = []Fault{{r.Load, "change-all", nil}} }},
	{"answer late", "within 5 s", func(r *Record) { r.Absences = nil; looseAck(r).End += 5 * time.Second }},
	{"acknowledge without a majority", "nothing new is acknowledged", func(r *Record) { r.Faults = []Fault{{r.Load, "lost-majority", nil}} }},
}

func tamper(path string) (allCaught bool) {
	allCaught = true
	var before map[string]*tally
	for _, forgery := range forgeries {
		record, err := loadRecord(path)
		must(err)
		if before == nil {
			before = check(record).claims
		}
		forgery.forge(record)
		after := check(record)
		caught := slices.ContainsFunc(after.broken(), func(claim string) bool {
			return strings.Contains(claim, forgery.breaks) && (before[claim] == nil || after.claims[claim].broken > before[claim].broken)
		})
		fmt.Printf("%-7s %s\n", map[bool]string{true: "caught", false: "MISSED"}[caught], forgery.name)
		allCaught = allCaught && caught
	}
	return allCaught
}
