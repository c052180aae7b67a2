package main

// The two records. They hold digests in place of transactions and results, so that 100,000,000 fit in memory.

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"
)

// ID is a request's UUID.
type ID struct{ High, Low uint64 }

func (id ID) String() string {
	text := hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.High), id.Low))
	return text[:8] + "-" + text[8:12] + "-" + text[12:16] + "-" + text[16:20] + "-" + text[20:]
}

func parseID(text string) ID {
	raw := must(hex.DecodeString(strings.ReplaceAll(text, "-", "")))
	return ID{binary.BigEndian.Uint64(raw), binary.BigEndian.Uint64(raw[8:])}
}

// A Code is how one copy of a request ended.
type Code uint8

const (
	acknowledged Code = iota
	noAnswer
	outcomeUnknown
	unreachable // No connection could be made, so nothing was sent.
	unavailable
	overloaded
	tooLarge
	expired
	recovered
	lost // It was acknowledged, beyond what a recovery then kept.
	otherError
)

var codeNames = []string{"acknowledged", "no answer", "outcome_unknown", "unreachable", "unavailable", "overloaded", "too_large", "expired", "recovered", "lost", "other"}

func (c Code) leavesDoubt() bool { return c == noAnswer || c == outcomeUnknown }

// Outcome is a request's place in the log, with digests of its transactions and of their numbers and results.
type Outcome struct{ First, Count, Txs, Results uint64 }

// Copy is one sending of a request. Floor is the highest number that anybody had been told when the request was made.
type Copy struct {
	ID ID
	Outcome
	Floor       uint64
	Sent, Ended time.Duration
	Code        Code
	Replayed    bool
}

// Balances is a digest of all that one account holds after the transaction Seq.
type Balances struct{ Account, Seq, Digest uint64 }

// Read is an answered query, which had to cover Floor.
type Read struct {
	Balances
	Floor uint64
}

// Told is what the brokers sent and got.
type Told struct {
	Copies   []Copy
	Reads    []Read
	Recovery *Recovery // Only after a disaster.
}

// A Notice is what `recover` reports, and what the error `recovered` must repeat.
type Notice struct {
	Generation  string
	KeptThrough uint64 `json:"kept_through,string"`
}

// Recovery has the report, what each older key was told at each gateway, and the last `backed_up` before the disaster.
type Recovery struct {
	Notice
	Notices  []Notice
	BackedUp uint64
	Resumed  time.Duration // When the second load began.
}

// Applied is a run of entries with one id.
type Applied struct {
	ID ID
	Outcome
}

// Segment is a range of the log that `keelhaul replay` executed, with digests of what the log and the replay said.
type Segment struct {
	Last             uint64
	Logged, Replayed struct{ Results, Balances [32]byte }
	Root             string
}

// Header is a batch's header on the base ledger.
type Header struct {
	Number, First, Last              uint64
	Parent, PreviousRoot, Root, Hash string
}

// Audit is the last finding of `keelhaul audit`.
type Audit struct {
	OK                    bool
	Batches, Transactions uint64
	Root                  string
}

// Page has digests of some entries as they were first read, and as they were after the last fault.
type Page struct{ From, Before, After uint64 }

// Kept is what the venue's log and the base ledger hold.
type Kept struct {
	Last      uint64
	Applied   []Applied
	Changes   map[uint64][]Balances // Only of the accounts that isWatched.
	Segments  []*Segment
	Pages     []Page
	Headers   []Header
	Audit     Audit
	Unhealthy []string
}

func isWatched(account uint64) bool { return account%8 == 3 }

func mix(digest uint64, values ...uint64) uint64 {
	for _, value := range values {
		digest = (digest ^ value + 1) * 0x9e3779b97f4a7c15
		digest ^= digest >> 29
	}
	return digest
}

// weigh gives one balance's part of an account's digest, which is the sum of these.
func weigh(asset, amount uint64) uint64 { return (mix(0, asset) | 1) * amount }

type result struct {
	Seq    uint64 `json:"seq,string"`
	Amount uint64 `json:"amount,string"`
	Status string `json:"status"`
}

func (o *Outcome) addTx(fingerprint uint64) { o.Count, o.Txs = o.Count+1, mix(o.Txs, fingerprint) }

func (o *Outcome) addResult(r result) {
	if o.First == 0 {
		o.First = r.Seq
	}
	o.Results = mix(o.Results, r.Seq, r.Amount)
	for _, letter := range r.Status {
		o.Results = o.Results*31 + uint64(letter)
	}
}
