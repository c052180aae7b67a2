package main

// Entries as the log, the feed and the lookups show them, and their digests. A record of many millions of entries keeps only
// digests, and the checks make the same ones from what the model expects.

import (
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"keelhaul/independent-check/model"
)

// A digest is a quick hash of some values in their order. It guards against mistakes, not against an adversary.
type digest uint64

func (d digest) add(values ...uint64) digest {
	for _, value := range values {
		d = (d ^ digest(value) + 1) * 0x9e3779b97f4a7c15
		d ^= d >> 29
	}
	return d
}

func (d digest) addText(text string) digest {
	for i := range len(text) {
		d = d*31 + digest(text[i])
	}
	return d.add(uint64(len(text)))
}

func addLeg(legs uint32, leg model.Leg) uint32 {
	return uint32(digest(legs).addText(leg.Kind).add(leg.From, leg.To, uint64(leg.Asset), leg.Amount))
}

func digestLegs(legs []model.Leg) (sum uint32) {
	for _, leg := range legs {
		sum = addLeg(sum, leg)
	}
	return sum
}

func digestTerms(date string, member int) uint32 {
	return uint32(digest(0).addText(date).add(uint64(member)))
}

func digestReference(stream string, number uint64) uint32 {
	if stream == "" && number == 0 {
		return 0
	}
	return uint32(digest(0).addText(stream).add(number))
}

type shownLeg struct {
	Kind   string  `json:"kind"`
	From   *uint64 `json:"from"`
	To     *uint64 `json:"to"`
	Asset  uint32  `json:"asset"`
	Amount uint64  `json:"amount,string"`
}

func accountOrNobody(account *uint64) uint64 {
	if account == nil {
		return model.Nobody
	}
	return *account
}

func legsOf(shown []shownLeg) []model.Leg {
	legs := make([]model.Leg, len(shown))
	for i, leg := range shown {
		legs[i] = model.Leg{Kind: leg.Kind, From: accountOrNobody(leg.From), To: accountOrNobody(leg.To), Asset: leg.Asset, Amount: leg.Amount}
	}
	return legs
}

type shownEntry struct {
	Seq    uint64          `json:"seq,string"`
	Tx     json.RawMessage `json:"tx"`
	Status string          `json:"status"`
	Amount uint64          `json:"amount,string"`
	Time   string          `json:"time"`
	Date   string          `json:"date"`
	Legs   []shownLeg      `json:"legs"`
	ID     string          `json:"id"`
	Stream string          `json:"stream"`
	Number uint64          `json:"number"`
	Member *int            `json:"member"`
}

// milliseconds gives 0 unless the time is RFC 3339 in UTC, to the millisecond.
func milliseconds(text string) int64 {
	moment, err := time.Parse(time.RFC3339, text)
	if err != nil || len(text) != len("2027-01-04T16:29:58.042Z") {
		return 0
	}
	return moment.UnixMilli()
}

func (e *shownEntry) digest() Entry {
	member := model.NoMember
	if e.Member != nil {
		member = *e.Member
	}
	var charged uint64
	for _, leg := range e.Legs {
		if leg.Kind == "charge" {
			charged += leg.Amount
		}
	}
	return Entry{Result{e.Seq, e.Amount, model.StatusNamed(e.Status)}, model.Fingerprint(e.Tx), charged, milliseconds(e.Time),
		digestTerms(e.Date, member), digestLegs(legsOf(e.Legs)), digestReference(e.Stream, e.Number), digestReference(e.ID, 0)}
}

func digestPage(entries []Entry) (sum digest) {
	for _, e := range entries {
		sum = sum.add(e.Seq, e.Amount, uint64(e.Status), e.Fingerprint, uint64(e.Time), uint64(e.Terms), uint64(e.Legs), uint64(e.Reference), uint64(e.ID))
	}
	return sum
}

func (e *Entry) sighting() Sighting {
	common := digest(0).add(uint64(e.Status), e.Amount, e.Fingerprint, uint64(e.Time), uint64(e.Terms))
	return Sighting{uint32(e.Seq), uint32(common), e.Legs, e.Reference}
}

func sightings(entries []Entry) []Sighting {
	seen := slices.Grow([]Sighting(nil), len(entries))
	for i := range entries {
		seen = append(seen, entries[i].sighting())
	}
	return seen
}
