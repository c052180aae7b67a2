package main

// Proof that the checks can fail: each forgery of a good record must change it, and break the claim that it aims at.

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelhaul/independent-check/model"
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

// looseAck is the answer to a request without a stream, which was sent once. In a market, it had to be served.
func looseAck(r *Record) *Attempt {
	copies := make([]int, len(r.Chunks))
	for _, a := range r.Attempts {
		copies[a.Chunks[0]]++
	}
	return middle(r.Attempts, func(a *Attempt) bool {
		return len(a.Results) > 1 && len(a.Chunks) == 1 && r.Chunks[a.Chunks[0]].Stream == "" && copies[a.Chunks[0]] == 1 && (!r.Honest || r.isGentle(a))
	})
}

func goodQuery(r *Record) *Query {
	return middle(r.Queries, func(q *Query) bool { return q.Code == "ok" && q.MinSeq == 0 })
}

func goodStatement(r *Record) *Statement {
	return middle(r.Statements, func(s *Statement) bool { return s.Code == "ok" && s.Lines > 0 && len(s.Opening) > 0 })
}

func modestAttempt(r *Record) *Attempt {
	return middle(r.Attempts, func(a *Attempt) bool { return r.Chunks[a.Chunks[0]].Broker == modestBroker })
}

// foreignSighting finds an event of an ordinary broker's feed that differs from the entry in the venue's log.
func foreignSighting(r *Record, differs func(*Sighting, *Entry) bool) *Sighting {
	feed := middle(r.Feeds, func(f *Feed) bool { return f.Broker <= brokers })
	return middle(feed.Seen, func(s *Sighting) bool { return differs(s, &r.Log[s.Seq-1]) })
}

// entryWithHeaders is from the chain's first half, and its first batch changes the state.
func entryWithHeaders(r *Record) *LedgerEntry {
	return middle(r.Chain[:len(r.Chain)/2], func(e *LedgerEntry) bool {
		p, _ := parsePosting(e.Payload)
		return len(p.headers) > 0 && p.headers[0].root != p.headers[0].previousRoot
	})
}

func spoilHeader(r *Record, choose func(header) model.Hash) {
	entry := entryWithHeaders(r)
	p, _ := parsePosting(entry.Payload)
	hash := choose(p.headers[0])
	entry.Payload[bytes.Index(entry.Payload, hash[:])]++
}

type forgery struct {
	name, breaks string
	forge        func(*Record)
}

// forgeriesOf gives those for which a record has the material.
func forgeriesOf(r *Record) []forgery {
	if !r.Honest {
		return slices.Concat(forgeries, forgeriesOfTheUsualCast)
	} else if len(r.Recoveries) == 0 {
		return slices.Concat(forgeries, forgeriesOfAMarket)
	}
	if !r.HasCalendar {
		return slices.Concat(forgeries, forgeriesOfAMarket, forgeriesOfARecovery)
	}
	return slices.Concat(forgeries, forgeriesOfAMarket, forgeriesOfARecovery, forgeriesOfLevel4)
}

func clericalChunk(r *Record) *Chunk {
	return middle(r.Chunks, func(c *Chunk) bool { return c.Kind == "clerical" && strings.Contains(c.Text, "pay_holders") })
}

var forgeriesOfLevel4 = []forgery{
	{"pay a coupon twice", "every result is the model's", func(r *Record) {
		middle(r.Log, func(e *Entry) bool { return e.Status.String() == "already_paid" }).Status = model.StatusNamed("ok")
	}},
	{"mislead the model that runs ahead", "every root on the ledger", func(r *Record) {
		middle(r.Log, func(e *Entry) bool { return e.Charged > 0 && e.Amount > 0 }).Charged++
	}},
	{"skip a number of the clerks", "in order, without gaps", func(r *Record) {
		chunk := clericalChunk(r)
		entry := middle(r.Log, func(e *Entry) bool { return e.Reference == digestReference(clerksStream, chunk.First) })
		chunk.First += 1 << 30
		entry.Reference = digestReference(clerksStream, chunk.First)
	}},
}

var forgeriesOfAMarket = []forgery{
	{"log a request that nobody sent", "whole requests that were sent", func(r *Record) { r.Chunks[looseAck(r).Chunks[0]].ID = newID(0) }},
	{"log part of a request under another id", "each transaction as it was sent", func(r *Record) { r.Log[looseAck(r).lastSeq()-1].ID++ }},
	{"rewrite a page", "as it was before", func(r *Record) { r.Rereads[0].After++ }},
	{"call a first copy replayed", "is called replayed", func(r *Record) { looseAck(r).Replayed = true }},
	{"leave a request in doubt", "ends in results or expired", func(r *Record) { looseAck(r).Code = "outcome_unknown" }},
	{"let a fresh id expire", "not called expired", func(r *Record) { looseAck(r).Code = "expired" }},
	{"sequence an id that has expired", "expired is not in the log", func(r *Record) { looseAck(r).Code = "expired" }},
	{"brake an honest market", "no brake", func(r *Record) { looseAck(r).Code = "settlement_backlog" }},
	{"refuse without a fault", "every request is acknowledged", func(r *Record) { looseAck(r).Code = "unavailable" }},
	{"be overloaded without a fault", "refused as overloaded", func(r *Record) { looseAck(r).Code = "overloaded" }},
}

var forgeriesOfARecovery = []forgery{
	{"lose what was backed up", "backed up is kept", func(r *Record) { r.Recoveries[0].BackedUp = r.Recoveries[0].Kept + 1 }},
	{"lose an answer of long ago", "only the last moments are lost", func(r *Record) { r.Attempts[0].Lost = true }},
	{"give a notice unlike the report", "what the report says", func(r *Record) { r.Recoveries[0].Notices[0].KeptThrough++ }},
	{"never make a loss good", "applied anew", func(r *Record) { a := looseAck(r); a.Code, a.Lost = "outcome_unknown", true }},
}

var forgeries = []forgery{
	{"acknowledge another number", "an acknowledgement is in the last log", func(r *Record) { looseAck(r).Results[0].Seq-- }},
	{"end the chain early", "the chain reaches the end", func(r *Record) { r.Chain = r.Chain[:entryWithHeaders(r).Height-1] }},
	{"follow to another root", "`audit --follow`", func(r *Record) { r.Followed[len(r.Followed)-1].Root = r.Followed[0].Root }},
	{"tell of a recovery that never was", "the right one", func(r *Record) { a := looseAck(r); a.Code, a.HTTP = "recovered", 409 }},
	{"leave a node down", "heals by itself", func(r *Record) { r.Failures = append(r.Failures, "archive-0 is not healthy") }},
	{"lose the log's tail", "an acknowledgement is in the last log", func(r *Record) { r.Log = r.Log[:looseAck(r).Results[0].Seq-1] }},
	{"change an acknowledged amount", "an acknowledgement is in the last log", func(r *Record) { looseAck(r).Results[1].Amount++ }},
	{"apply a request twice", "nothing is applied twice", func(r *Record) {
		a := looseAck(r)
		r.Log = append(r.Log, r.Log[a.Results[0].Seq-1:a.lastSeq()]...)
	}},
	{"swap two transactions", "each transaction as it was sent", func(r *Record) {
		long := middle(r.Attempts, func(a *Attempt) bool {
			return len(a.Chunks) == 1 && len(a.Results) > 2 && r.Log[a.Results[1].Seq-1].Fingerprint != r.Log[a.Results[2].Seq-1].Fingerprint
		})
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
	{"post an entry twice", "each batch follows the one before", func(r *Record) { r.Chain = append(r.Chain, *entryWithHeaders(r)) }},
	{"post a wrong root", "every root on the ledger", func(r *Record) { spoilHeader(r, func(h header) model.Hash { return h.root }) }},
	{"post a wrong root before", "each batch follows the one before", func(r *Record) { spoilHeader(r, func(h header) model.Hash { return h.previousRoot }) }},
	{"post the hash of other transactions", "has the hashes of what was sent", func(r *Record) { spoilHeader(r, func(h header) model.Hash { return h.transactions }) }},
	{"post the hash of other results", "has the hashes of what was sent", func(r *Record) { spoilHeader(r, func(h header) model.Hash { return h.result }) }},
	{"skip an entry's batches", "each batch follows the one before", func(r *Record) { entryWithHeaders(r).Author = "public" }},
}

var forgeriesOfTheUsualCast = []forgery{
	{"hide an entry of a page", "a page of the log", func(r *Record) {
		page := middle(r.Pages, func(p *Page) bool { return p.Broker == 0 && len(p.Entries) > 1 })
		page.Entries = page.Entries[1:]
	}},
	{"change a final body", "what was final stays", func(r *Record) {
		for _, entry := range r.Chain {
			entry.Payload[len(entry.Payload)-1]++
		}
	}},
	{"change a hash in a proof", "a proof's bytes", func(r *Record) {
		zeros := strings.Repeat("0", 64)
		proof := middle(r.Proofs, func(p *Proof) bool { return p.Code == "ok" && p.Batch > 0 && !strings.HasSuffix(p.Proof, zeros) })
		proof.Proof = proof.Proof[:len(proof.Proof)-64] + zeros
	}},
	{"export other balances", "`export balances` writes", func(r *Record) { r.Exports[0].Digest[0]++ }},
	{"export old balances", "`export balances` covers", func(r *Record) { r.Exports[0].Seq-- }},
	{"stop for a change", "changes need no stop", func(r *Record) { r.Faults = []Fault{{r.Load, "change-all", nil}} }},
	{"answer late", "within 5 s", func(r *Record) { r.Absences = nil; looseAck(r).End += 5 * time.Second }},
	{"acknowledge without a majority", "nothing new is acknowledged", func(r *Record) { r.Faults = []Fault{{r.Load, "lost-majority", nil}} }},
	{"acknowledge without a majority, amid other faults", "nothing new is acknowledged", func(r *Record) { r.Faults = []Fault{{r.Load, "kill-majority", nil}} }},
	{"take back what was final", "`final` never goes back", func(r *Record) {
		last := r.Statuses[0]
		for _, s := range r.Statuses {
			if s.Final > last.Final {
				last = s
			}
		}
		last.Start, last.End, last.Final = last.End+1, last.End+2, last.Final-1
		r.Statuses = append(r.Statuses, last)
	}},
	{"change a leg", "the legs are the model's", func(r *Record) { r.Log[len(r.Log)/2].Legs++ }},
	{"change a date", "the date, the failed member", func(r *Record) { r.Log[len(r.Log)/2].Terms++ }},
	{"turn the clock back", "time never decreases", func(r *Record) { r.Log[len(r.Log)/2].Time -= 60000 }},
	{"stamp an hour late", "the time lies between", func(r *Record) { r.Began = r.Began.Add(-time.Hour) }},
	{"give a result other legs", "come with a result", func(r *Record) { middle(r.Attempts, func(a *Attempt) bool { return len(a.Legs) > 0 }).Legs[0]++ }},
	{"look up the next number", "a reference leads", func(r *Record) {
		middle(r.Lookups, func(l *Lookup) bool { return l.Code == "ok" && l.Offset > 0 }).Offset--
	}},
	{"skip an event of a feed", "each of its broker's entries once", func(r *Record) {
		feed := &r.Feeds[0]
		feed.Seen = slices.Delete(feed.Seen, len(feed.Seen)/2, len(feed.Seen)/2+1)
	}},
	{"repeat an event of a feed", "each of its broker's entries once", func(r *Record) { r.Feeds[0].Seen = slices.Insert(r.Feeds[0].Seen, 9, r.Feeds[0].Seen[9]) }},
	{"give a broker another's feed", "each of its broker's entries once", func(r *Record) { r.Feeds[0].Broker = r.Feeds[1].Broker }},
	{"show a broker a leg that is not its business", "its own legs and references", func(r *Record) {
		seen := foreignSighting(r, func(s *Sighting, e *Entry) bool { return s.Legs != e.Legs })
		seen.Legs = r.Log[seen.Seq-1].Legs
	}},
	{"show a broker another's reference", "its own legs and references", func(r *Record) {
		seen := foreignSighting(r, func(s *Sighting, e *Entry) bool { return s.Reference != e.Reference })
		seen.Reference = r.Log[seen.Seq-1].Reference
	}},
	{"give a feed another time", "the same for every reader", func(r *Record) { r.Feeds[0].Seen[9].Common++ }},
	{"book a unit too much", "rebuilds each of its balances", func(r *Record) { r.Feeds[0].Balances[Book{r.hotAccount(r.Feeds[0].Broker), cash}]++ }},
	{"change a statement's line", "the lines are", func(r *Record) { goodStatement(r).Digest++ }},
	{"change a statement's opening", "opening and closing", func(r *Record) { goodStatement(r).Opening[0].Amount++ }},
	{"end a statement early", "the range is", func(r *Record) {
		middle(r.Statements, func(s *Statement) bool { return s.Code == "ok" && s.Next > 0 }).Next = 0
	}},
	{"show a statement to a stranger", "the right one", func(r *Record) { goodStatement(r).Trespasses = true }},
	{"lose a row of the store", "each transaction has one row", func(r *Record) { r.Store.Transactions = r.Store.Transactions[:len(r.Log)-1] }},
	{"repeat a leg in the store", "each leg of the model", func(r *Record) { r.Store.Legs = slices.Insert(r.Store.Legs, 9, r.Store.Legs[9]) }},
	{"call too much stored", "all up to `stored`", func(r *Record) { r.StoreCounts[0].Stored = uint64(len(r.Log)) }},
	{"audit another batch", "`audit --batch`", func(r *Record) { r.BatchAudits[0].Batch++ }},
	{"take a revoked key's request", "a wrong request adds nothing", func(r *Record) { r.Chunks[looseAck(r).Chunks[0]].Kind = "unauthenticated" }},
	{"refuse a freeze", "the venue's freeze", func(r *Record) {
		middle(r.Attempts, func(a *Attempt) bool { return r.Chunks[a.Chunks[0]].Kind == "urgent" && a.Code == "ok" }).HTTP = 429
	}},
	{"blame the modest broker", "never over one", func(r *Record) { modestAttempt(r).Share = "ledger" }},
	{"show a freeze that is not there", "the record of an account", func(r *Record) {
		look := middle(r.Looks, func(l *Look) bool { return l.Code == "ok" && strings.Contains(l.Text, "false") })
		look.Text = strings.Replace(look.Text, "false", "true", 1)
	}},
	{"forget results too soon", "the right one", func(r *Record) { a := looseAck(r); a.Code, a.HTTP = "already_applied", 409 }},
	{"call a small request too large", "only for a costly request", func(r *Record) {
		a := modestAttempt(r)
		a.Code, a.HTTP, a.Fits = "too_large", 413, 1
	}},
}

func tamper(path string) bool {
	const atOnce = 6
	load := func() *Record {
		record, err := loadRecord(path)
		must(err)
		return record
	}
	original, before, turns := load(), check(load()).claims, make(chan struct{}, atOnce)
	var missed atomic.Bool
	var group sync.WaitGroup
	for _, forgery := range forgeriesOf(original) {
		turns <- struct{}{}
		group.Go(func() {
			defer func() { <-turns }()
			record := load()
			if forgery.forge(record); reflect.DeepEqual(record, original) {
				fmt.Println("MISSED ", forgery.name+", which changed nothing")
				missed.Store(true)
				return
			}
			after := check(record)
			caught := slices.ContainsFunc(after.broken(), func(claim string) bool {
				return strings.Contains(claim, forgery.breaks) && (before[claim] == nil || after.claims[claim].broken > before[claim].broken)
			})
			fmt.Printf("%-7s %s\n", map[bool]string{true: "caught", false: "MISSED"}[caught], forgery.name)
			missed.CompareAndSwap(false, !caught)
		})
	}
	group.Wait()
	return !missed.Load()
}
