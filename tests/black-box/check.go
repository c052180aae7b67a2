package main

// The verdict. Each claim counts how often it was put to the test, so one that was never tested shows as such.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

const examplesMax = 4

type tally struct {
	tested, broken int
	examples       []string
}

type checker struct {
	*Record
	claims   map[string]*tally
	counts   map[string]int
	place    []uint64 // each chunk's first sequence number, or 0
	order    []int    // the chunks, in the log's order
	acks     []ack    // by time; seq is the highest so far
	headers  []header
	calendar map[int64][2]uint64 // each business day's first and last transaction
	ruled    map[uint32]bool
	reached  mark // by the ledger's last entry
}

type ack struct {
	at  time.Duration
	seq uint64
}

func newChecker(record *Record) *checker {
	return &checker{Record: record, claims: map[string]*tally{}, counts: map[string]int{}}
}

// observed is a verdict of only the claims that were judged while the cluster ran.
func observed(record *Record) *checker {
	c := newChecker(record)
	c.checkObservations()
	return c
}

func (c *checker) checkObservations() {
	for _, o := range c.Observations {
		c.hold(o.Claim, o.Kept, "%s", o.Evidence)
	}
}

func check(record *Record) *checker { return checkHistory(record).checkRest() }

// checkRest looks at the parts of the record that may still have grown during checkHistory.
func (c *checker) checkRest() *checker {
	c.hold("1 the cluster heals by itself, and settlement catches up", len(c.Failures) == 0, "%q", c.Failures)
	c.checkObservations()
	for _, page := range c.Rereads {
		c.hold("1 after the last fault, each page of the log is as it was before", page.Before == page.After, "the one from %d differs", page.From)
	}
	c.checkAudits()
	return c
}

func checkHistory(record *Record) *checker {
	c := newChecker(record)
	c.placeChunks()
	c.checkAcknowledgements()
	c.checkOrder()
	c.checkIDs()
	c.checkRecoveries()
	c.checkChain()
	c.replay()
	c.checkFreshness()
	c.checkLookups()
	c.checkTimes()
	c.checkShares()
	c.checkStatuses()
	c.checkAnswers()
	c.checkLostMajorities()
	c.checkChanges()
	return c
}

// hold puts a claim to the test. Its name begins with the promise that it belongs to.
func (c *checker) hold(claim string, kept bool, evidence string, values ...any) bool {
	return c.holdOften(claim, kept, func() string { return fmt.Sprintf(evidence, values...) })
}

// holdOften is for a claim on every transaction, whose evidence is put together only if it is needed.
func (c *checker) holdOften(claim string, kept bool, evidence func() string) bool {
	t := c.claims[claim]
	if t == nil {
		t = &tally{}
		c.claims[claim] = t
	}
	if t.tested++; !kept {
		if t.broken++; t.broken <= examplesMax {
			t.examples = append(t.examples, fmt.Sprintf("%.600s", evidence()))
		}
	}
	return kept
}

// absorb adds the tallies of a part of the check.
func (c *checker) absorb(part *checker) {
	for claim, theirs := range part.claims {
		t := cmp.Or(c.claims[claim], &tally{})
		t.tested, t.broken = t.tested+theirs.tested, t.broken+theirs.broken
		t.examples = append(t.examples, theirs.examples[:min(len(theirs.examples), examplesMax-len(t.examples))]...)
		c.claims[claim] = t
	}
	for name, count := range part.counts {
		c.counts[name] += count
	}
}

func (c *checker) acknowledgedBefore(moment time.Duration) uint64 {
	if i := sort.Search(len(c.acks), func(i int) bool { return c.acks[i].at >= moment }); i > 0 {
		return c.acks[i-1].seq
	}
	return 0
}

func (c *checker) dateAfter(seq uint64) (date int64) {
	for day, span := range c.calendar {
		if span[0] <= seq {
			date = max(date, day)
		}
	}
	return date
}

func (c *checker) broken() (claims []string) {
	for claim, t := range c.claims {
		if t.broken > 0 {
			claims = append(claims, claim)
		}
	}
	return claims
}

func (c *Call) describe() string {
	return fmt.Sprintf("[%v, server %d: %d %s %s]", c.Span, c.Server, c.HTTP, c.Code, c.Message)
}

func (c *checker) report() (kept bool) {
	for _, fault := range c.Faults {
		c.counts["fault: "+fault.Kind]++
	}
	for name, peak := range c.Peaks {
		c.counts["peak: "+name] = peak
	}
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("%10d  %s\n", c.counts[name], name)
	}
	fmt.Printf("\n%10s  %-7s claim\n", "tested", "broken")
	for _, claim := range slices.Sorted(maps.Keys(c.claims)) {
		t := c.claims[claim]
		fmt.Printf("%10d  %-7d %s\n", t.tested, t.broken, claim)
		for _, example := range t.examples {
			fmt.Printf("%20s! %s\n", "", example)
		}
	}
	if seconds := (c.Load.End - c.Load.Start).Seconds(); seconds > 0 {
		fmt.Printf("\n%d transactions in %.0f s (%.0f a second), %d batches, %d faults of its own; time 0 is Unix time %.3f\n",
			len(c.Log), seconds, float64(len(c.Log))/seconds, len(c.headers), len(c.Faults), float64(c.Began.UnixMilli())/1000)
	}
	if c.Honest {
		c.reportWaits()
	}
	if broken := c.broken(); len(broken) > 0 {
		fmt.Printf("BROKEN: %q\n", broken)
		if !slices.ContainsFunc(broken, func(claim string) bool { return !isAboutService(claim) }) {
			fmt.Println("BROKEN only by lateness or refusals: nothing was lost, repeated or answered wrongly")
		}
		return false
	}
	fmt.Println("ALL KEPT")
	return true
}
