package main

// The back office's reads: statements, and lookups by a broker's own reference.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"

	"keelhaul/independent-check/model"
)

// digestLine is added up over a statement, since nothing fixes the order of the two sides of a leg from an account to itself.
func digestLine(seq uint64, time int64, kind string, asset uint32, amount int64, counterparty uint64) uint64 {
	return uint64(digest(0).addText(kind).add(seq, uint64(time), uint64(asset), uint64(amount), counterparty))
}

// readStatement asks for one page. The caller fills in the account, and those parameters that are to be given.
func (r *run) readStatement(broker uint32, s Statement) Statement {
	parameters := url.Values{}
	for name, value := range map[string]uint64{"from": s.Asked.From, "to": s.Asked.To, "limit": s.Asked.Limit} {
		if value > 0 {
			parameters.Set(name, fmt.Sprint(value))
		}
	}
	if s.Asked.Day > 0 {
		parameters.Set("date", model.DateText(s.Asked.Day))
	}
	var answer struct {
		From, To, Next   uint64 `json:",string"`
		Opening, Closing map[uint32]string
		Lines            []struct {
			Seq          uint64 `json:",string"`
			Amount       int64  `json:",string"`
			Time, Kind   string
			Asset        uint32
			Counterparty *uint64
		}
	}
	s.Call = r.ask(r.anyGateway(), broker, fmt.Sprintf("/v1/accounts/%d/statement?%s", s.Account, parameters.Encode()), nil, &answer)
	s.From, s.To, s.Next, s.Opening, s.Closing = answer.From, answer.To, answer.Next, holdingsIn(answer.Opening), holdingsIn(answer.Closing)
	s.Lines, s.Digest, s.Transactions = uint64(len(answer.Lines)), 0, 0
	var previous uint64
	for _, line := range answer.Lines {
		s.Digest += digestLine(line.Seq, milliseconds(line.Time), line.Kind, line.Asset, line.Amount, accountOrNobody(line.Counterparty))
		// The model counts each transaction once, so lines that are out of order show as too many.
		if line.Seq != previous {
			s.Transactions++
		}
		if line.Seq < previous {
			s.Transactions++
		}
		previous = line.Seq
	}
	keep(r, &r.record.Statements, s)
	return s
}

// sampleStatement reads up to three pages: of the newest transactions, of any range, or of one business day.
func (r *run) sampleStatement() {
	d, newest := r.dealer(), r.acknowledged.Load()
	broker := d.broker()
	s := Statement{Account: d.client(broker)}
	s.Asked.Limit = [...]uint64{0, 1, 50, 500}[d.IntN(4)]
	switch draw := d.IntN(10); {
	case draw < 4:
		s.Asked.From = newest - d.Uint64N(min(newest, 50000))
	case draw < 7:
		s.Asked.From = 1 + d.Uint64N(newest)
		s.Asked.To = min(newest, s.Asked.From+d.Uint64N(100000))
	default:
		r.lock.Lock()
		s.Asked.Day = firstDay + d.Int64N(2+int64(len(r.record.Chunks)/chunksPerDay)+r.catalog.Load().today-firstDay)
		r.lock.Unlock()
	}
	switch draw := d.IntN(20); {
	case draw == 0:
		broker, s.Trespasses = hostileBroker, true
	case draw < 4:
		broker, s.Account = 0, [...]uint32{0, marketMaker, issuer}[draw-1]
	}
	for range 3 {
		if s = r.readStatement(broker, s); s.Next == 0 {
			return
		}
		s.Asked.From = s.Next
	}
}

// collectStatements reads the whole statement of one account of each broker, some of them hot.
func (r *run) collectStatements() {
	var group sync.WaitGroup
	for broker := uint32(1); broker <= brokers; broker++ {
		group.Go(func() {
			s := Statement{Account: r.record.hotAccount(broker) + broker%16, Next: 1}
			for s.Next > 0 {
				s.Asked.From = s.Next
				if !eventually(recoveryLimit, func() bool { s = r.readStatement(broker, s); return s.Code == "ok" }) {
					r.fail("the statement of %d cannot be read after the faults: %s", s.Account, s.describe())
					return
				}
			}
		})
	}
	group.Wait()
}

// lookUpReference finds one transaction of a request that was acknowledged, by its number in its stream.
func (r *run) lookUpReference(chunk submission) {
	var answer struct {
		shownEntry
		Entry *shownEntry
	}
	offset := rand.Uint64N(uint64(chunk.Count))
	call := r.ask(r.anyGateway(), chunk.Broker, fmt.Sprintf("/v1/streams/%s/%d", chunk.Stream, chunk.First+offset), nil, &answer)
	keep(r, &r.record.Lookups, Lookup{call, chunk.id, offset, cmp.Or(answer.Entry, &answer.shownEntry).digest()})
}
