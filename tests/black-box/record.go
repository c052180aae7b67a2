package main

// The record: all that clients sent and got back. The checks see nothing else.

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"
	"unique"

	"keelhaul/independent-check/model"
)

// A Span is a stretch of time since the run began, on one monotonic clock.
type Span struct{ Start, End time.Duration }

func (s Span) overlaps(other Span) bool { return s.Start <= other.End && other.Start <= s.End }

func (s Span) String() string { return fmt.Sprintf("%.3f-%.3f s", s.Start.Seconds(), s.End.Seconds()) }

// A Call is one HTTP exchange. Code is "ok", an error's code, or one of the three below.
type Call struct {
	Span
	Server, HTTP  int
	Code, Message string
}

// library is the Server of a call through one of Keelhaul's own clients, which may try many gateways for long.
const library = -1

const notConnected, noAnswer, garbled = "(not connected)", "(no answer)", "(garbled)"

// refused says whether the answer guarantees that the request added nothing.
func (c *Call) refused() bool {
	return c.Code != "ok" && c.Code != "outcome_unknown" && c.Code != noAnswer && c.Code != garbled
}

// A Chunk is some transactions that are always sent together. Kind is "set-up", "traffic",
// or the code with which it must be refused.
type Chunk struct {
	Kind, Stream string
	Broker       uint32
	First        uint64
	Count        int
}

// An Attempt is one POST /v1/transactions, of one chunk or of two that are adjacent in a stream.
type Attempt struct {
	Call
	Chunks  []int
	Results []Result
}

// A Result is one transaction's acknowledgement.
type Result struct {
	Seq    uint64 `json:",string"`
	Amount uint64 `json:",string"`
	Status string
}

// An Entry is one line of the log.
type Entry struct {
	Result
	Fingerprint uint64
}

// A Query is one POST /v1/query.
type Query struct {
	Call
	Accounts   []uint32
	MinSeq     uint64 // 0 if it gave none
	Trespasses bool   // it names another broker's account
	Seq        uint64
	Holdings   map[uint32][]model.Holding
}

// A Page is one GET /v1/log.
type Page struct {
	Call
	Broker     uint32
	From, Next uint64
	Entries    []Entry
}

// A Position is one GET /v1/streams/NAME, by the stream's only writer while it had nothing in doubt.
type Position struct {
	Call
	Next, Expected uint64
}

// A Status is one GET /v1/status.
type Status struct {
	Call
	Sequenced, Executed, Anchored, Published, Final uint64 `json:",string"`
	Batch                                           struct {
		Number uint64
		Hash   string
	}
}

// A Proof is what one GET /v1/proof claimed.
type Proof struct {
	Call
	Account, Asset uint32
	Amount         uint64 `json:",string"`
	Batch          uint64
	Proof          string // in hexadecimal
}

// An Export is what one `keelhaul export balances` wrote.
type Export struct {
	Span
	Seq    uint64
	Digest model.Hash
}

// An Observation is a claim that was judged while the cluster ran.
type Observation struct {
	Claim, Evidence string
	Kept            bool
}

// A Head is one look at the base ledger.
type Head struct {
	Call
	Revision, Rewrites uint64
	Finalized          struct {
		Height uint64
		Hash   string
	}
}

// A LedgerEntry is one entry of the base ledger.
type LedgerEntry struct {
	Height, Slot   uint64
	Parent, Author string
	Payload        []byte
}

// An Audit is what `keelhaul audit` said.
type Audit struct {
	Ok                    bool
	Batches, Transactions uint64
	Root, Reason          string
}

// A Fault is certain to have been in force only within its span.
type Fault struct {
	Span
	Kind  string
	Nodes []string
}

// A Record is one run.
type Record struct {
	World
	Pruning   bool // the archives were told to keep less than the promised 10 minutes
	Began     time.Time
	Load      Span
	Chunks    []Chunk
	Attempts  []Attempt
	Queries   []Query
	Pages     []Page
	Positions []Position
	Statuses  []Status
	Proofs    []Proof
	Heads     []Head
	Exports   []Export
	Followed  []Audit                    // each line of `keelhaul audit --follow`
	Seen      map[model.Hash]LedgerEntry // every entry that the ledger ever showed, rewritten or not

	Peaks map[string]int // the highest value that any node showed for some metrics

	Faults       []Fault
	Troubled     []Span         // when something may have been wrong
	Absences     map[int][]Span // when each gateway was down, paused or out of reach
	Observations []Observation
	Failures     []string // what did not come back, or ended by itself

	// Read after the last fault.
	Log     []Entry
	Chain   []LedgerEntry
	Audit   *Audit
	Drained bool // whether everything had to become final
}

// intern keeps millions of equal statuses from each taking memory.
func intern(text string) string { return unique.Make(text).Value() }

func (r *Record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}

func loadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &Record{}
	return record, gob.NewDecoder(bufio.NewReader(file)).Decode(record)
}
