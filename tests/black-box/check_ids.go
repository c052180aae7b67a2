package main

// What is promised of requests with ids, to honest brokers, and by a recovery.

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

func (c *checker) checkIDs() {
	copies := make([][]*Attempt, len(c.Chunks))
	for i := range c.Attempts {
		if a := &c.Attempts[i]; c.Chunks[a.Chunks[0]].ID != "" {
			copies[a.Chunks[0]] = append(copies[a.Chunks[0]], a)
		}
	}
	for id, sent := range copies {
		if len(sent) > 0 && c.Chunks[id].mayBeTaken() {
			slices.SortFunc(sent, func(a, b *Attempt) int { return cmp.Compare(a.End, b.End) })
			c.checkCopies(id, sent)
		}
	}
}

func (r *Record) isGentle(a *Attempt) bool {
	return slices.ContainsFunc(r.Gentle, func(gentle Span) bool { return gentle.Start <= a.Start && a.End < gentle.End })
}

// checkCopies needs them in the order in which they ended.
func (c *checker) checkCopies(id int, copies []*Attempt) {
	hold := func(claim string, kept bool) {
		c.holdOften(claim, kept, func() string {
			text := fmt.Sprintf("chunk %d of broker %d, logged at %d:", id, c.Chunks[id].Broker, c.place[id])
			for _, a := range copies {
				text += " " + a.describe()
			}
			return text
		})
	}
	first := func(code string) int {
		return slices.IndexFunc(copies, func(a *Attempt) bool { return a.Code == code })
	}
	answer, hasExpired := first("ok"), first("expired") >= 0
	isLost := slices.ContainsFunc(copies, func(a *Attempt) bool { return a.Lost })
	made := slices.MinFunc(copies, func(a, b *Attempt) int { return cmp.Compare(a.Start, b.Start) }).Start
	for _, a := range copies {
		if a.Code == "expired" {
			hold("5 an id of at most 60 s is not called expired", a.End-made > idLife)
		}
		if a.Code == "ok" && (len(copies) == 1 || a.Start > copies[answer].End) {
			hold("1 a repeat of an id is called replayed, and one that was sent once is not", a.Replayed == (len(copies) > 1))
		}
		if c.Honest {
			hold("honest: no brake refuses a request", a.Code != "settlement_backlog" && a.Code != "storage_full")
		}
		if c.isGentle(a) {
			hold("honest: with at most one fault, no copy is refused as overloaded", a.Code != "overloaded")
		}
	}
	if isLost {
		hold("recovery: a request that was lost is applied anew, or has expired", hasExpired || answer >= 0 && c.place[id] > c.recoveryAfter(made).Kept)
	}
	if slices.ContainsFunc(copies, func(a *Attempt) bool { return a.Code != "ok" && !a.refused() }) {
		hold("5 an id in doubt ends in results or expired", answer >= 0 || hasExpired)
	}
	if hasExpired {
		hold("5 what has expired is not in the log", c.place[id] == 0)
	}
	if c.isGentle(copies[0]) && first("too_large") < 0 {
		hold("honest: with at most one fault, every request is acknowledged", answer >= 0 || isLost)
	}
}

// recoveryAfter gives the first recovery that ended after some moment, or an empty one.
func (c *checker) recoveryAfter(moment time.Duration) Recovery {
	for _, recovery := range c.Recoveries {
		if recovery.End >= moment {
			return recovery
		}
	}
	return Recovery{}
}

func (c *checker) checkRecoveries() {
	const longest = "acknowledgements lost to a disaster, ms"
	for _, a := range c.Attempts {
		if a.Lost {
			age := c.recoveryAfter(a.Start).Start - a.End
			c.hold("recovery: only the last moments are lost", age <= lossMax, "%v %s", age, a.describe())
			c.counts[longest] = max(c.counts[longest], int(age.Milliseconds()))
		}
	}
	for _, r := range c.Recoveries {
		c.hold("recovery: all that was backed up is kept", r.Kept >= r.BackedUp, "%d of %d", r.Kept, r.BackedUp)
		if r.Reported != (Notice{}) {
			c.hold("recovery: all that was backed up is certain", r.Reported.KeptThrough >= r.BackedUp, "%+v of %d", r.Reported, r.BackedUp)
		}
		if !r.HadLog {
			c.hold("recovery: all that comes from the store is certain", r.Reported.KeptThrough == r.Kept, "%+v of %d", r.Reported, r.Kept)
		}
		for _, notice := range r.Notices {
			c.hold("recovery: every gateway tells every older key what the report says", notice == r.Reported, "%+v, not %+v", notice, r.Reported)
		}
	}
}
