package main

// What a broker can book: entries, the feed, lookups, statements and the store. The replay shows each transaction to these checks.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelhaul/independent-check/model"
)

// A step is one transaction, as the model has just executed it.
type step struct {
	seq       uint64
	tx        *tx
	chunk     *Chunk
	reference uint32
	state     *model.State
}

// A view is some stretch of the sequence as one broker was shown it, by a feed or by a page of the log.
type view struct {
	claim, source string
	broker        uint32
	from, next    uint64
	rest          []Sighting
	broken        bool
}

// A tab adds up the lines that a statement ought to have.
type tab struct {
	*Statement
	lines, transactions, digest, lastSeq uint64
}

type books struct {
	*checker
	waiting, open []*view // waiting ones by their beginnings
	tabs          map[uint32][]*tab
	days          map[int64][2]uint64 // each business day's first and last transaction
	legsThrough   map[uint64]uint64   // how many legs there are, up to each `stored` that a status gave
	legCount      uint64
	storedLegs    []StoredRow
	storeBroken   bool
	day           int64
	dayText       string
}

func (c *checker) openBooks() *books {
	b := &books{checker: c, tabs: map[uint32][]*tab{}, days: map[int64][2]uint64{}, legsThrough: map[uint64]uint64{}, day: -1}
	for _, page := range c.Pages {
		if page.Code == "ok" {
			b.waiting = append(b.waiting, &view{"4 a page of the log is what its broker may see of the last log", page.describe(), page.Broker, page.From, page.Next, sightings(page.Entries), false})
		}
	}
	for _, feed := range c.Feeds {
		c.counts["feed: connections"] += feed.Connections
		c.counts["feed: entries"] += len(feed.Seen)
		c.hold("feed: an event's id is its seq, and none comes after the feed has looked past it", len(feed.Disorders) == 0, "broker %d: %q", feed.Broker, feed.Disorders)
		b.waiting = append(b.waiting, &view{"feed: it has each of its broker's entries once and in order, and no other", "in its feed", feed.Broker, 1, feed.Next, feed.Seen, false})
	}
	slices.SortFunc(b.waiting, func(one, other *view) int { return cmp.Compare(one.from, other.from) })
	for _, count := range c.StoreCounts {
		b.legsThrough[count.Stored] = 0
	}
	if c.Store != nil {
		b.storedLegs = c.Store.Legs
	}
	return b
}

func (b *books) enter(s step) {
	entry, legs := &b.Log[s.seq-1], s.state.Legs()
	if s.state.Date() != b.day {
		b.day, b.dayText = s.state.Date(), model.DateText(s.state.Date())
		b.days[b.day] = [2]uint64{s.seq, s.seq}
	}
	b.days[b.day] = [2]uint64{b.days[b.day][0], s.seq}
	b.holdOften("entries: the legs are the model's", entry.Legs == digestLegs(legs), func() string { return fmt.Sprintf("%d should have %v", s.seq, legs) })
	b.holdOften("entries: the date, the failed member and the reference are right",
		entry.Terms == digestTerms(b.dayText, s.state.FailedMember()) && (entry.Reference == s.reference || s.chunk.Kind == "file"),
		func() string {
			return fmt.Sprintf("%d of %+v should have %s and member %d", s.seq, *s.chunk, b.dayText, s.state.FailedMember())
		})
	b.holdOften("entries: the time never decreases", entry.Time > 0 && (s.seq == 1 || entry.Time >= b.Log[s.seq-2].Time), func() string { return fmt.Sprint(s.seq, " has ", entry.Time) })
	b.showToViews(s, entry)
	b.addToTabs(s.seq, entry.Time, legs)
	b.compareWithStore(s, entry)
}

// maybeAnyone marks a transaction that names an account which did not exist yet, and whose broker is thus open.
const maybeAnyone = 1 << 63

// audienceOf has a bit for each broker whose accounts a transaction names.
func audienceOf(t *tx, state *model.State) (audience uint64) {
	named := []uint32{t.From, t.To, t.Buyer, t.Seller, t.Account, t.Issuer}
	for i := range t.Count {
		named = append(named, t.First+i)
	}
	for _, account := range named {
		if broker, open := state.Carrier(account); open {
			audience |= 1 << broker
		} else {
			audience |= maybeAnyone
		}
	}
	for i := range t.Txs {
		audience |= audienceOf(&t.Txs[i], state)
	}
	return audience
}

// touched has a bit for the broker of each side of a leg.
func touched(leg model.Leg, state *model.State) (audience uint64) {
	for _, side := range [...]uint64{leg.From, leg.To} {
		if side != model.Nobody {
			broker, _ := state.Carrier(uint32(side))
			audience |= 1 << broker
		}
	}
	return audience
}

func (b *books) showToViews(s step, entry *Entry) {
	for len(b.waiting) > 0 && b.waiting[0].from <= s.seq {
		b.open, b.waiting = append(b.open, b.waiting[0]), b.waiting[1:]
	}
	audience := 1 | 1<<s.tx.By | audienceOf(s.tx, s.state)
	for _, leg := range s.state.Legs() {
		audience |= touched(leg, s.state)
	}
	b.open = slices.DeleteFunc(b.open, func(v *view) bool {
		if s.seq >= v.next {
			b.closeView(v)
			return true
		}
		shown, due := len(v.rest) > 0 && uint64(v.rest[0].Seq) == s.seq, audience>>v.broker&1 == 1
		if shown != due && (due || audience&maybeAnyone == 0) {
			b.hold(v.claim, false, "%d to broker %d: shown is %t %s", s.seq, v.broker, shown, v.source)
			return true
		}
		if shown {
			b.compareSighting(v, s, entry)
			v.rest = v.rest[1:]
		}
		return false
	})
}

func (b *books) closeView(v *view) {
	b.hold(v.claim, !v.broken && len(v.rest) == 0 && v.next <= uint64(len(b.Log))+1,
		"broker %d, up to %d: an entry differs (%t), or %d are out of place %s", v.broker, v.next, v.broken, len(v.rest), v.source)
}

func (b *books) compareSighting(v *view, s step, entry *Entry) {
	seen, due := v.rest[0], entry.sighting()
	if v.broker != 0 && v.broker != s.tx.By {
		var own digest
		for _, leg := range s.state.Legs() {
			if touched(leg, s.state)>>v.broker&1 == 1 {
				own = own.addLeg(leg)
			}
		}
		due.Legs = uint32(own)
	}
	if v.broker != 0 && v.broker != s.chunk.Broker {
		due.Reference = 0
	}
	describe := func() string {
		return fmt.Sprintf("%d to broker %d: %+v, not %+v %s", s.seq, v.broker, seen, due, v.source)
	}
	b.holdOften("entries: a broker sees its own legs and references, and no others", seen.Legs == due.Legs && seen.Reference == due.Reference, describe)
	b.holdOften("entries: all else is the same for every reader, from every gateway", seen.Common == due.Common, describe)
	v.broken = v.broken || seen != due
}

// scheduleStatements opens a tab before each statement's first transaction, and closes it after its last.
func (b *books) scheduleStatements(at func(uint64, func(*model.State))) {
	for i := range b.Statements {
		s := &b.Statements[i]
		if s.Code != "ok" || !b.hold("statements: the range is the one that was asked for", s.From > 0 && s.To+1 >= s.From, "%+v", *s) {
			continue
		}
		t := &tab{Statement: s}
		at(s.From-1, func(state *model.State) {
			b.hold("statements: opening and closing are the model's balances", slices.Equal(s.Opening, state.Holdings(s.Account)), "opening %v: %+v", state.Holdings(s.Account), *s)
			b.tabs[s.Account] = append(b.tabs[s.Account], t)
		})
		at(s.To, func(state *model.State) {
			b.hold("statements: opening and closing are the model's balances", slices.Equal(s.Closing, state.Holdings(s.Account)), "closing %v: %+v", state.Holdings(s.Account), *s)
			b.hold("statements: the lines are the account's sides of the model's legs", t.digest == s.Digest && t.lines == s.Lines && t.transactions == s.Transactions, "%d lines are due: %+v", t.lines, *s)
			b.counts["statement: lines"] += int(s.Lines)
			b.tabs[s.Account] = slices.DeleteFunc(b.tabs[s.Account], func(other *tab) bool { return other == t })
		})
	}
}

func (b *books) addToTabs(seq uint64, time int64, legs []model.Leg) {
	side := func(leg model.Leg, account, counterparty uint64, amount int64) {
		if account == model.Nobody {
			return
		}
		for _, t := range b.tabs[uint32(account)] {
			t.lines++
			t.digest += digestLine(seq, time, leg.Kind, leg.Asset, amount, counterparty)
			if t.lastSeq != seq {
				t.lastSeq = seq
				t.transactions++
			}
		}
	}
	for _, leg := range legs {
		side(leg, leg.From, leg.To, -int64(leg.Amount))
		side(leg, leg.To, leg.From, int64(leg.Amount))
	}
}

// checkRange needs the business days, and so the whole replay.
func (b *books) checkRange(s *Statement) {
	const claim, linesMax = "statements: the range is the one that was asked for", 10000
	from, end := max(s.Asked.From, 1), cmp.Or(s.Asked.To, uint64(len(b.Log)))
	least := cmp.Or(s.Asked.To, b.acknowledgedBefore(s.Start))
	if s.Asked.Day > 0 {
		day, came := b.days[s.Asked.Day]
		if s.To < s.From {
			b.hold(claim, !came || max(from, day[0]) > min(least, day[1]), "the day is %v: %+v", day, *s)
			return
		}
		from, end, least = max(from, day[0]), day[1], min(least, day[1])
	}
	whole, stopsEarly := s.Next == 0 && least <= s.To, s.Next == s.To+1 && s.To >= s.From && s.To < end
	fits := s.Lines <= cmp.Or(s.Asked.Limit, linesMax) || s.Transactions == 1
	b.hold(claim, s.From == from && s.To <= end && (whole || stopsEarly) && fits, "from %d to between %d and %d is due: %+v", from, least, end, *s)
}

func (b *books) compareWithStore(s step, entry *Entry) {
	b.legCount += uint64(len(s.state.Legs()))
	if _, wanted := b.legsThrough[s.seq]; wanted {
		b.legsThrough[s.seq] = b.legCount
	}
	if b.Store == nil || b.storeBroken {
		return
	}
	row := StoredRow{uint32(s.seq), digestRow(entry.Time, s.tx.Op, uint64(s.tx.By), entry.Status, entry.Amount)}
	found := s.seq <= uint64(len(b.Store.Transactions)) && b.Store.Transactions[s.seq-1] == row
	b.holdOften(storedTransactionsClaim, found, func() string { return fmt.Sprint("at ", s.seq) })
	b.storeBroken = !found
	if len(s.state.Legs()) > 0 {
		found = len(b.storedLegs) > 0 && b.storedLegs[0] == StoredRow{uint32(s.seq), digestLegs(s.state.Legs())}
		b.holdOften(storedLegsClaim, found, func() string { return fmt.Sprint("at ", s.seq) })
		b.storedLegs, b.storeBroken = b.storedLegs[min(1, len(b.storedLegs)):], b.storeBroken || !found
	}
}

const storedTransactionsClaim, storedLegsClaim = "store: each transaction has one row, as in the log", "store: each leg of the model has one row"

func (b *books) close(state *model.State) {
	for _, v := range slices.Concat(b.open, b.waiting) {
		b.closeView(v)
	}
	for i := range b.Statements {
		if b.Statements[i].Code == "ok" {
			b.checkRange(&b.Statements[i])
		}
	}
	for _, feed := range b.Feeds {
		if feed.Next > uint64(len(b.Log)) && feed.Balances != nil {
			b.reconcile(&feed, state)
		}
	}
	if b.Store != nil && !b.storeBroken {
		b.hold(storedTransactionsClaim, len(b.Store.Transactions) == len(b.Log), "it has %d", len(b.Store.Transactions))
		b.hold(storedLegsClaim, len(b.storedLegs) == 0, "%d transactions too many have legs", len(b.storedLegs))
	}
	for _, count := range b.StoreCounts {
		b.hold("store: at any moment it has all up to `stored`", count.Transactions >= count.Stored && count.Legs >= b.legsThrough[count.Stored], "%+v, of %d legs", count, b.legsThrough[count.Stored])
	}
}

// reconcile holds the books that a broker kept from its feed against the model, to which every query and statement is held too.
func (b *books) reconcile(feed *Feed, state *model.State) {
	rest := maps.Clone(feed.Balances)
	for _, account := range state.AccountsOf(feed.Broker) {
		for _, holding := range state.Holdings(account) {
			rest[Book{account, holding.Asset}] -= int64(holding.Amount)
		}
	}
	for book, difference := range rest {
		b.hold("feed: from it alone, a broker rebuilds each of its balances", difference == 0, "broker %d is off by %d in %+v", feed.Broker, difference, book)
	}
}

func (c *checker) checkLookups() {
	for _, l := range c.Lookups {
		if seq := c.place[l.Chunk] + l.Offset; l.Code == "ok" {
			c.hold("entries: a reference leads to its entry", c.place[l.Chunk] > 0 && l.Entry == c.Log[seq-1], "%d should be found: %+v", seq, l)
		}
	}
	for _, a := range c.Attempts {
		for i, legs := range a.Legs {
			seq := a.Results[i].Seq
			c.hold("entries: the legs that come with a result are the log's", seq <= uint64(len(c.Log)) && legs == c.Log[seq-1].Legs, "%d %s", seq, a.describe())
		}
	}
}

// checkTimes allows for the difference between this machine's clock and the sequencers'.
func (c *checker) checkTimes() {
	const skewMax = time.Second
	firsts := c.earliestAttempts(func(*Attempt) bool { return true })
	for _, a := range c.Attempts {
		if id := a.Chunks[0]; a.Code == "ok" && c.place[id] > 0 {
			sequenced := time.UnixMilli(c.Log[c.place[id]-1].Time).Sub(c.Began)
			c.hold("entries: the time lies between the request and its answer", firsts[id].Start-skewMax <= sequenced && sequenced <= a.End+skewMax, "%v: %s", sequenced, a.describe())
		}
	}
}
