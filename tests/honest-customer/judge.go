package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	inLog       = "1: what was acknowledged is in the log, at that number and with that result"
	once        = "1: a request in the log is there once, whole, and as it was sent"
	ordered     = "1: a request comes after all that was acknowledged before it was made"
	unchanged   = "1: the log reads the same after the last fault"
	repeats     = "1: a repeat is called replayed, and a request that was sent once is not"
	serial      = "2: a segment's results and balances equal those of replay"
	chained     = "3: the final headers form one chain, up to the log's end"
	rooted      = "3: a segment's root by replay is the one on the ledger"
	audited     = "3: the audit holds as far as bodies are published"
	consistent  = "4: a read shows the balances after exactly its seq"
	covers      = "4: a read covers the reader's writes, or all that was acknowledged"
	notApplied  = "5: what was refused or expired is not in the log"
	settled     = "5: a request in doubt ends in results or expired"
	fresh       = "5: an id of at most 60 s is not called expired"
	expected    = "5: an error is one that an honest request can get"
	healed      = "5: afterwards every node is healthy, and all is stored and backed up"
	backedUp    = "recovery: all that was backed up is kept"
	recent      = "recovery: only the last 4 s of acknowledgements are lost"
	noticed     = "recovery: every gateway tells every older key what the report says"
	redone      = "recovery: a request that was lost is applied anew, or has expired"
	servedCalm  = "honest: with at most one fault, every request is acknowledged"
	neverBraked = "honest: with at most one fault, no copy is refused as overloaded"
)

type tally struct {
	tested, broken int
	first          string
}

type verdict map[string]*tally

// expect tests a claim once. The evidence is worked out only if it fails.
func (v verdict) expect(claim string, holds bool, evidence func() any) {
	if v[claim] == nil {
		v[claim] = &tally{}
	}
	t := v[claim]
	if t.tested++; !holds {
		if t.broken++; t.broken == 1 {
			t.first = fmt.Sprintf("%+v", evidence())
		}
	}
}

func compareIDs(a, b ID) int { return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low)) }

// examine needs the copies and the applied requests sorted by id.
func examine(told *Told, kept *Kept) verdict {
	v, copies, applied := verdict{}, told.Copies, kept.Applied
	for len(copies)+len(applied) > 0 {
		var id ID
		if len(applied) == 0 || len(copies) > 0 && compareIDs(copies[0].ID, applied[0].ID) < 0 {
			id = copies[0].ID
		} else {
			id = applied[0].ID
		}
		sent, logged := 0, 0
		for ; sent < len(copies) && copies[sent].ID == id; sent++ {
		}
		for ; logged < len(applied) && applied[logged].ID == id; logged++ {
		}
		v.request(copies[:sent], applied[:logged], told.Recovery)
		copies, applied = copies[sent:], applied[logged:]
	}
	for _, read := range told.Reads {
		evidence := func() any { return read }
		v.expect(covers, read.Seq >= read.Floor, evidence)
		v.expect(consistent, read.Seq <= kept.Last && read.Digest == digestAt(kept.Changes[read.Account], read.Seq), evidence)
	}
	for _, page := range kept.Pages {
		v.expect(unchanged, page.Before == page.After, func() any { return page })
	}
	if r := told.Recovery; r != nil {
		v.expect(backedUp, r.KeptThrough >= r.BackedUp, func() any { return []any{r.Notice, r.BackedUp} })
		for _, notice := range r.Notices {
			v.expect(noticed, notice == r.Notice, func() any { return []Notice{notice, r.Notice} })
		}
	}
	v.ledger(kept)
	v.expect(healed, len(kept.Unhealthy) == 0, func() any { return kept.Unhealthy })
	return v
}

func (v verdict) request(copies []Copy, applied []Applied, recovery *Recovery) {
	evidence := func() any { return []any{copies, applied} }
	if len(applied) > 0 {
		v.expect(once, len(applied) == 1 && len(copies) > 0 && applied[0].Txs == copies[0].Txs && applied[0].Count == copies[0].Count, evidence)
	}
	if len(copies) == 0 {
		return
	}
	var ended [otherError + 1]bool
	isGentle := func(c Copy) bool {
		return c.Ended < time.Duration(*gentle)*time.Second || recovery != nil && c.Sent > recovery.Resumed
	}
	// The copies are in the order in which they ended.
	firstAnswer := slices.IndexFunc(copies, func(c Copy) bool { return c.Code == acknowledged })
	for _, c := range copies {
		ended[c.Code] = true
		v.expect(expected, c.Code != otherError && (c.Code != recovered || recovery != nil && !isGentle(c)), evidence)
		if c.Code == lost {
			// The disaster strikes as the gentle time ends.
			v.expect(recent, c.Ended > time.Duration(*gentle-4)*time.Second, evidence)
		}
		if c.Code == expired {
			// An id is made just before its first copy is sent.
			made := slices.MinFunc(copies, func(a, b Copy) int { return cmp.Compare(a.Sent, b.Sent) }).Sent
			v.expect(fresh, c.Ended-made > time.Minute, evidence)
		}
		if isGentle(c) {
			v.expect(neverBraked, c.Code != overloaded, evidence)
		}
		if c.Code == acknowledged {
			v.expect(inLog, len(applied) > 0 && c.Outcome == applied[0].Outcome, evidence)
			v.expect(ordered, c.First > c.Floor, evidence)
			if isRepeat := c.Sent > copies[firstAnswer].Ended; isRepeat || len(copies) == 1 {
				v.expect(repeats, c.Replayed == isRepeat, evidence)
			}
		}
	}
	if ended[lost] {
		v.expect(redone, ended[expired] || ended[acknowledged] && copies[firstAnswer].First > recovery.KeptThrough, evidence)
	}
	inDoubt := ended[noAnswer] || ended[outcomeUnknown]
	if inDoubt {
		v.expect(settled, ended[acknowledged] || ended[expired], evidence)
	}
	if ended[expired] || !inDoubt && !ended[acknowledged] {
		v.expect(notApplied, len(applied) == 0, evidence)
	}
	if isGentle(copies[0]) && !ended[tooLarge] {
		v.expect(servedCalm, ended[acknowledged] || ended[lost], evidence)
	}
}

func (v verdict) ledger(kept *Kept) {
	before, roots := Header{Hash: strings.Repeat("0", 64)}, map[uint64]string{}
	for _, h := range kept.Headers {
		linked := h.Parent == before.Hash && (h.Number == 1 || h.PreviousRoot == before.Root)
		v.expect(chained, linked && h.Number == before.Number+1 && h.First == before.Last+1, func() any { return []Header{before, h} })
		before, roots[h.Last] = h, h.Root
	}
	v.expect(chained, before.Last == kept.Last, func() any { return []any{before, kept.Last} })
	for _, s := range kept.Segments {
		v.expect(serial, s.Logged == s.Replayed, func() any { return s.Last })
		v.expect(rooted, s.Root != "" && s.Root == roots[s.Last], func() any { return []any{s.Last, s.Root, roots[s.Last]} })
	}
	a := kept.Audit
	v.expect(audited, a.OK && a.Batches > 0 && a.Root == roots[a.Transactions], func() any { return a })
}

func judge() {
	var told Told
	var kept Kept
	restore("told", &told)
	restore("kept", &kept)
	slices.SortFunc(told.Copies, func(a, b Copy) int { return cmp.Or(compareIDs(a.ID, b.ID), cmp.Compare(a.Ended, b.Ended)) })
	slices.SortFunc(kept.Applied, func(a, b Applied) int { return compareIDs(a.ID, b.ID) })
	endings := map[string]int{}
	for _, c := range told.Copies {
		endings[codeNames[c.Code]]++
	}
	fmt.Printf("%d transactions in the log, of which %d are audited; %d requests applied\ncopies: %v\n", kept.Last, kept.Audit.Transactions, len(kept.Applied), endings)
	v, failed := examine(&told, &kept), false
	for _, claim := range slices.Sorted(maps.Keys(v)) {
		t := v[claim]
		fmt.Printf("%10d tested, %d broken: %s\n", t.tested, t.broken, claim)
		if t.broken > 0 {
			failed = true
			fmt.Printf("    the first: %.900s\n", t.first)
		}
	}
	if v[inLog] == nil || v[consistent] == nil {
		failed = true
		fmt.Println("No write or no read was answered, so the run shows nothing.")
	} else if *falsify && !liesAreFound(&told, &kept, v) {
		failed = true
	}
	if failed {
		fmt.Println("BROKEN")
		os.Exit(1)
	}
	fmt.Println("ALL KEPT")
}
