package main

// What a broker can book: entries, the feed, lookups, statements and the store. The replay shows each transaction to these checks.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"sync/atomic"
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

// A tab adds up the lines that a statement ought to have, from each stretch that it reaches into.
type tab struct {
	*Statement
	lines, transactions, digest atomic.Uint64
}

type openTab struct {
	*tab
	lastSeq uint64
}

// The books are those of one stretch, and have tallies of their own.
type books struct {
	*checker
	stretch
	waiting, open []*view // waiting ones by their beginnings
	tabs          map[uint32][]*openTab
	days          map[int64][2]uint64 // each business day's first and last transaction
	closes        map[int64]uint64    // each day's `close_day`
	legsThrough   map[uint64]uint64   // how many legs the stretch has, up to each `stored` that a status gave
	legCount      uint64
	storedLegs    []StoredRow
	storeBroken   bool
	day           int64
	dayText       string

	batchTransactions, batchResults []byte // encoded, since the last header that the replay passed
}

// share gives a stretch's part of a list that ought to be in order, and to lie within from and next. The parts
// leave nothing out even if it does not, so an item that is out of place is found by the stretch that gets it.
func share[T any](s stretch, list []T, from, next uint64, seqOf func(T) uint32) []T {
	start, end := 0, len(list)
	if from < s.first {
		start = sort.Search(len(list), func(i int) bool { return uint64(seqOf(list[i])) >= s.first })
	}
	if next > s.next {
		end = sort.Search(len(list), func(i int) bool { return uint64(seqOf(list[i])) >= s.next })
	}
	return list[start:end]
}

func (c *checker) openBooks(s stretch, tabs []*tab) *books {
	b := &books{checker: newChecker(c.Record), stretch: s, tabs: map[uint32][]*openTab{}, days: map[int64][2]uint64{}, closes: map[int64]uint64{}, legsThrough: map[uint64]uint64{}, day: -1}
	reachesIn := func(from, next uint64) bool { return from < s.next && max(from+1, next) > s.first }
	watch := func(v *view) {
		v.rest = share(s, v.rest, v.from, v.next, func(seen Sighting) uint32 { return seen.Seq })
		b.waiting = append(b.waiting, v)
	}
	for _, page := range c.Pages {
		if page.Code == "ok" && reachesIn(page.From, page.Next) {
			watch(&view{"4 a page of the log is what its broker may see of the last log", page.describe(), page.Broker, page.From, page.Next, sightings(page.Entries), false})
		}
	}
	for _, feed := range c.Feeds {
		if reachesIn(1, feed.Next) {
			watch(&view{"feed: it has each of its broker's entries once and in order, and no other", "in its feed", feed.Broker, 1, feed.Next, feed.Seen, false})
		}
	}
	slices.SortFunc(b.waiting, func(one, other *view) int { return cmp.Compare(one.from, other.from) })
	for _, t := range tabs {
		if s.first > 1 && t.From <= s.first && s.first <= t.To { // the stop that opens it lies in an earlier stretch
			b.tabs[t.Account] = append(b.tabs[t.Account], &openTab{tab: t})
		}
	}
	for _, count := range c.StoreCounts {
		if s.first <= count.Stored && count.Stored < s.next {
			b.legsThrough[count.Stored] = 0
		}
	}
	if c.Store != nil {
		b.storedLegs = share(s, c.Store.Legs, 1, math.MaxUint64, func(row StoredRow) uint32 { return row.Seq })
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
	if s.tx.Op == "close_day" && entry.Status.String() == "ok" {
		b.closes[b.day] = s.seq
	}
	b.holdOften("entries: the legs are the model's", entry.Legs == digestLegs(legs), func() string { return fmt.Sprintf("%d should have %v", s.seq, legs) })
	b.holdOften("entries: the date, the failed member and the reference are right",
		entry.Terms == digestTerms(b.dayText, s.state.FailedMember()) && (entry.Reference == s.reference || s.chunk.Kind == "file"),
		func() string {
			return fmt.Sprintf("%d of %+v should have %s and member %d", s.seq, *s.chunk, b.dayText, s.state.FailedMember())
		})
	b.holdOften("entries: the time never decreases", entry.Time > 0 && (s.seq == 1 || entry.Time >= b.Log[s.seq-2].Time), func() string { return fmt.Sprint(s.seq, " has ", entry.Time) })
	b.countLaterLevels(s, entry.Status.String())
	b.showToViews(s, entry)
	b.addToTabs(s.seq, entry.Time, legs)
	b.compareWithStore(s, entry)
}

// carriers gives an account's broker, and whether it has one.
type carriers func(account uint32) (uint32, bool)

// audienceOf has a bit for each broker whose accounts a transaction names.
func audienceOf(t *tx, carrier carriers) (audience uint64) {
	named := []uint32{t.From, t.To, t.Buyer, t.Seller, t.Account, t.Issuer}
	for i := range t.Count {
		named = append(named, t.First+i)
	}
	for _, account := range named {
		if broker, open := carrier(account); open {
			audience |= 1 << broker
		}
	}
	for _, member := range slices.Concat(t.Txs, t.Items) {
		audience |= audienceOf(&member, carrier)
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

var publicOperations = []string{"set_date", "list_asset", "set_rule", "announce", "declare", "coupon", "track", "close_day", "set_decimals", "set_tolerance"}

func (b *books) showToViews(s step, entry *Entry) {
	for len(b.waiting) > 0 && b.waiting[0].from <= s.seq {
		b.open, b.waiting = append(b.open, b.waiting[0]), b.waiting[1:]
	}
	if len(b.open) == 0 {
		return
	}
	audience, ok := uint64(1|1<<s.tx.By), entry.Status.String() == "ok"
	if (ok || s.tx.By == 0) && s.tx.Op != "pay_holders" {
		audience |= audienceOf(s.tx, s.state.Carrier)
	}
	public := ok && slices.Contains(publicOperations, s.tx.Op)
	for _, leg := range s.state.Legs() {
		audience |= touched(leg, s.state)
	}
	b.open = slices.DeleteFunc(b.open, func(v *view) bool {
		if s.seq >= v.next {
			b.closeView(v)
			return true
		}
		shown, due := len(v.rest) > 0 && uint64(v.rest[0].Seq) == s.seq, public || audience>>v.broker&1 == 1
		if shown != due {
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

// excerpt is an entry as it is due to a broker that did not submit it, but for its legs and its reference.
func excerpt(entry Entry, s step, broker uint32, day string, carrierOf carriers) *Entry {
	shown := *s.tx
	if shown.Reference != "" && !showsNotes(s.tx, entry.Status.String() == "ok", broker, carrierOf) {
		shown.Reference, shown.Memo = "", ""
	}
	switch s.tx.Op {
	case "atomic":
		shown.Txs = nil
		failed := model.NoMember
		for i := range s.tx.Txs {
			audience := audienceOf(&s.tx.Txs[i], carrierOf)
			for _, leg := range s.state.MemberLegs(i) {
				audience |= touched(leg, s.state)
			}
			if audience>>broker&1 == 1 {
				if i == s.state.FailedMember() {
					failed = len(shown.Txs)
				}
				shown.Txs = append(shown.Txs, s.tx.Txs[i])
			}
		}
		entry.Terms = digestTerms(day, failed)
	case "settle":
		shown.Items = nil
		failed := model.NoMember
		for i := range s.tx.Items {
			if audienceOf(&s.tx.Items[i], carrierOf)>>broker&1 == 1 {
				if i == s.state.FailedMember() {
					failed = len(shown.Items)
				}
				shown.Items = append(shown.Items, s.tx.Items[i])
			}
		}
		entry.Terms = digestTerms(day, failed)
	case "pay_holders":
		shown.First, shown.Count, entry.Amount = 0, 0, 0
	case "issue", "open_accounts":
		shown.Count = 0
		for i := range s.tx.Count {
			if carrier, open := carrierOf(s.tx.First + i); open && carrier == broker {
				shown.Count++
			} else if shown.Count == 0 {
				shown.First++
			} else {
				break
			}
		}
	default:
		if shown.Reference == s.tx.Reference {
			return &entry
		}
	}
	entry.Fingerprint = model.Fingerprint(shown.AppendJSON(nil, true))
	return &entry
}

func (b *books) compareSighting(v *view, s step, entry *Entry) {
	seen, due := v.rest[0], entry.sighting()
	if v.broker != 0 && v.broker != s.tx.By {
		due = excerpt(*entry, s, v.broker, b.dayText, s.state.Carrier).sighting()
		due.Legs = 0
		for _, leg := range s.state.Legs() {
			if touched(leg, s.state)>>v.broker&1 == 1 {
				due.Legs = addLeg(due.Legs, leg)
			}
		}
	}
	if v.broker != 0 && v.broker != s.chunk.Broker {
		due.Reference = 0
	}
	describe := func() string {
		return fmt.Sprintf("%d to broker %d: %+v, not %+v %s", s.seq, v.broker, seen, due, v.source)
	}
	b.holdOften("entries: a broker sees its own legs and references, and no others", seen.Legs == due.Legs && seen.Reference == due.Reference, describe)
	b.holdOften("entries: a broker sees its own members and accounts, and all else is the same for every reader, from every gateway", seen.Common == due.Common, describe)
	v.broken = v.broken || seen != due
}

func (c *checker) openTabs() (tabs []*tab) {
	for i := range c.Statements {
		s := &c.Statements[i]
		if s.Code == "ok" && c.hold("statements: the range is the one that was asked for", s.From > 0 && s.To+1 >= s.From, "%+v", *s) {
			tabs = append(tabs, &tab{Statement: s})
		}
	}
	return tabs
}

// scheduleStatements opens a tab before each statement's first transaction, and closes it after its last.
func scheduleStatements(tabs []*tab, at func(uint64, stop)) {
	const claim = "statements: opening and closing are the model's balances"
	for _, t := range tabs {
		at(t.From-1, func(b *books, state *model.State) {
			b.hold(claim, slices.Equal(t.Opening, state.Holdings(t.Account)), "opening %v: %+v", state.Holdings(t.Account), *t.Statement)
			b.tabs[t.Account] = append(b.tabs[t.Account], &openTab{tab: t})
		})
		at(t.To, func(b *books, state *model.State) {
			b.hold(claim, slices.Equal(t.Closing, state.Holdings(t.Account)), "closing %v: %+v", state.Holdings(t.Account), *t.Statement)
			b.tabs[t.Account] = slices.DeleteFunc(b.tabs[t.Account], func(other *openTab) bool { return other.tab == t })
		})
	}
}

func (b *books) addToTabs(seq uint64, time int64, legs []model.Leg) {
	side := func(leg model.Leg, account, counterparty uint64, amount int64) {
		if account == model.Nobody {
			return
		}
		for _, t := range b.tabs[uint32(account)] {
			t.lines.Add(1)
			t.digest.Add(digestLine(seq, time, leg.Kind, leg.Asset, amount, counterparty))
			if t.lastSeq != seq {
				t.lastSeq = seq
				t.transactions.Add(1)
			}
		}
	}
	for _, leg := range legs {
		side(leg, leg.From, leg.To, -int64(leg.Amount))
		side(leg, leg.To, leg.From, int64(leg.Amount))
	}
}

// checkRange needs the business days, and so the whole replay.
func (c *checker) checkRange(s *Statement, days map[int64][2]uint64) {
	const claim, linesMax = "statements: the range is the one that was asked for", 10000
	from, end := max(s.Asked.From, 1), cmp.Or(s.Asked.To, uint64(len(c.Log)))
	least := cmp.Or(s.Asked.To, c.acknowledgedBefore(s.Start))
	if s.Asked.Day > 0 {
		day, came := days[s.Asked.Day]
		if s.To < s.From {
			c.hold(claim, !came || max(from, day[0]) > min(least, day[1]), "the day is %v: %+v", day, *s)
			return
		}
		from, end, least = max(from, day[0]), day[1], min(least, day[1])
	}
	whole, stopsEarly := s.Next == 0 && least <= s.To, s.Next == s.To+1 && s.To >= s.From && s.To < end
	fits := s.Lines <= cmp.Or(s.Asked.Limit, linesMax) || s.Transactions == 1
	c.hold(claim, s.From == from && s.To <= end && (whole || stopsEarly) && fits, "from %d to between %d and %d is due: %+v", from, least, end, *s)
}

func (b *books) compareWithStore(s step, entry *Entry) {
	b.legCount += uint64(len(s.state.Legs()))
	if _, wanted := b.legsThrough[s.seq]; wanted {
		b.legsThrough[s.seq] = b.legCount
	}
	if b.Store == nil || b.storeBroken {
		return
	}
	row := StoredRow{uint32(s.seq), digestRow(entry.Time, s.tx.Op, uint64(s.tx.By), entry.Status.String(), entry.Amount)}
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

func (b *books) closeStretch() {
	for _, v := range slices.Concat(b.open, b.waiting) {
		b.closeView(v)
	}
	if b.Store != nil && !b.storeBroken {
		b.hold(storedLegsClaim, len(b.storedLegs) == 0, "%d transactions too many have legs", len(b.storedLegs))
	}
}

// closeBooks checks what takes every stretch, and the state after the last.
func (c *checker) closeBooks(all []*books, tabs []*tab, state *model.State) {
	days, legsThrough, legsBefore := map[int64][2]uint64{}, map[uint64]uint64{}, uint64(0)
	for _, b := range all {
		c.absorb(b.checker)
		for day, span := range b.days {
			days[day] = [2]uint64{cmp.Or(days[day][0], span[0]), span[1]}
		}
		for seq, legs := range b.legsThrough {
			legsThrough[seq] = legsBefore + legs
		}
		legsBefore += b.legCount
	}
	for _, b := range all {
		for day, seq := range b.closes {
			days[day] = [2]uint64{days[day][0], seq}
		}
	}
	c.calendar = days
	for _, t := range tabs {
		same := t.digest.Load() == t.Digest && t.lines.Load() == t.Lines && t.transactions.Load() == t.Transactions
		c.hold("statements: the lines are the account's sides of the model's legs", same, "%d lines are due: %+v", t.lines.Load(), *t.Statement)
		c.counts["statement: lines"] += int(t.Lines)
		c.checkRange(t.Statement, days)
	}
	for _, feed := range c.Feeds {
		c.counts["feed: connections"] += feed.Connections
		c.counts["feed: entries"] += len(feed.Seen)
		c.hold("feed: an event's id is its seq, and none comes after the feed has looked past it", len(feed.Disorders) == 0, "broker %d: %q", feed.Broker, feed.Disorders)
		if feed.Next > uint64(len(c.Log)) && feed.Balances != nil {
			c.reconcile(&feed, state)
		}
	}
	if c.Store != nil {
		c.hold(storedTransactionsClaim, len(c.Store.Transactions) == len(c.Log), "it has %d", len(c.Store.Transactions))
	}
	for _, count := range c.StoreCounts {
		c.hold("store: at any moment it has all up to `stored`", count.Transactions >= count.Stored && count.Legs >= legsThrough[count.Stored], "%+v, of %d legs", count, legsThrough[count.Stored])
	}
}

// reconcile holds the books that a broker kept from its feed against the model, to which every query and statement is held too.
func (c *checker) reconcile(feed *Feed, state *model.State) {
	rest := maps.Clone(feed.Balances)
	for _, account := range state.AccountsOf(feed.Broker) {
		for _, holding := range state.Holdings(account) {
			rest[Book{account, holding.Asset}] -= int64(holding.Amount)
		}
	}
	for book, difference := range rest {
		c.hold("feed: from it alone, a broker rebuilds each of its balances", difference == 0, "broker %d is off by %d in %+v", feed.Broker, difference, book)
	}
}

func (c *checker) checkLookups() {
	for _, l := range c.Lookups {
		pieces, offset := c.piecesOf(l.Chunk), l.Offset
		for ; len(pieces) > 1 && offset >= uint64(c.Chunks[pieces[0]].Count); pieces = pieces[1:] {
			offset -= uint64(c.Chunks[pieces[0]].Count)
		}
		if place := c.place[pieces[0]]; l.Code == "ok" {
			c.hold("entries: a reference leads to its entry", place > 0 && l.Entry == c.Log[place+offset-1], "%d should be found: %+v", place+offset, l)
		}
	}
	for _, a := range c.Attempts {
		for i, legs := range a.Legs {
			seq := a.Results[i].Seq
			c.holdOften("entries: the legs that come with a result are the log's", seq <= uint64(len(c.Log)) && legs == c.Log[seq-1].Legs,
				func() string { return fmt.Sprint(seq, " ", a.describe()) })
		}
	}
}

func (c *checker) sequencedAt(seq uint64) time.Duration {
	return time.UnixMilli(c.Log[seq-1].Time).Sub(c.Began)
}

// checkTimes allows for the difference between this machine's clock and the sequencers'.
func (c *checker) checkTimes() {
	const skewMax = time.Second
	firsts := c.earliestAttempts(func(*Attempt) bool { return true })
	for _, a := range c.Attempts {
		if id := a.Chunks[0]; a.Code == "ok" && c.place[id] > 0 {
			sequenced := c.sequencedAt(c.place[id])
			c.hold("entries: the time lies between the request and its answer", firsts[id].Start-skewMax <= sequenced && sequenced <= a.End+skewMax, "%v: %s", sequenced, a.describe())
		}
	}
}
