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
	Share         string  // the share that a refusal names
	Fits          int     // how many transactions would have been taken, with `too_large`
	Notice        *Notice // what `recovered` says
}

// A Notice tells a broker of a recovery.
type Notice struct {
	Generation  string
	KeptThrough uint64 `json:"kept_through,string"`
}

// A Recovery lasts from the disaster until the brokers have their keys again.
type Recovery struct {
	Span
	HadLog         bool     // some sequencer's folder was left
	Kept, BackedUp uint64   // the log's end afterwards, and the highest `backed_up` before
	Reported       Notice   // by `recover`
	Notices        []Notice // to each older key, by each gateway
}

// A Reread has digests of a page of the log as it was first read, and as it was after the last fault.
type Reread struct {
	From          uint64
	Before, After digest
}

// library is the Server of a call through one of Keelhaul's own clients, which may try many gateways for long.
const library = -1

func libraryCall(span Span, code, from string) Call {
	return Call{Span: span, Server: library, HTTP: statusOf(code), Code: code, Message: from}
}

const notConnected, noAnswer, garbled = "(not connected)", "(no answer)", "(garbled)"

// refused says whether the answer guarantees that the request added nothing.
func (c *Call) refused() bool {
	return c.Code != "ok" && c.Code != "outcome_unknown" && c.Code != noAnswer && c.Code != garbled
}

// A Chunk is some transactions that are always sent together. Kind is "set-up", "traffic", "urgent" for a freeze, "clerical" if the clerks sent it,
// "file" if it went by `keelhaul submit`, "read-only" if it went with such a key, "revoked" if that was revoked too, "too-early" if it sets a feature level that no node knows,
// or the code with which it must be refused.
type Chunk struct {
	Kind, Stream string
	Broker       uint32
	First        uint64
	Count        int
	Cheap        bool   // its transactions call no costly rule, so thousands may be in flight
	Level        uint32 // the feature level that the venue sets in the midst of cheap ones
	Costly       bool   // its transactions are groups that call a costly rule as often as they may
	Rare         bool   // it concerns the rare broker
	Piece        Piece
	ID           string // its request's id, if the check chose that
	Text         string // its transactions, one to a line, unless they follow from the seed
}

// A Piece says which part of another chunk this one is, if that was sent again in pieces under the same numbers.
type Piece struct{ Whole, WholeCount, Offset int }

func (c *Chunk) isPiece() bool { return c.Piece.WholeCount > 0 }

// mayBeTaken is false for the chunks that are wrong on purpose.
func (c *Chunk) mayBeTaken() bool {
	return c.Kind == "traffic" || c.Kind == "set-up" || c.Kind == "file" || c.Kind == "urgent"
}

// An Attempt is one POST /v1/transactions, of one chunk or of two that are adjacent in a stream.
type Attempt struct {
	Call
	Chunks   []int
	Results  []Result
	Legs     []uint32 // a digest of each result's legs, if they were asked for
	Replayed bool
	Lost     bool // it was acknowledged, beyond what a recovery then kept
}

// A Result is one transaction's acknowledgement.
type Result struct {
	Seq    uint64 `json:",string"`
	Amount uint64 `json:",string"`
	Status model.Status
}

// An Entry is one line of the log.
type Entry struct {
	Result
	Fingerprint, Charged   uint64 // of its transaction; the sum of its legs of kind `charge`
	Time                   int64  // Unix milliseconds
	Terms, Legs, Reference uint32 // digests: of the date and the failed member, of the legs, and of the stream and number
	ID                     uint32 // a digest of its request's id
}

// A Sighting is an entry in less room. Common is a digest of what is the same for every reader.
type Sighting struct{ Seq, Common, Legs, Reference uint32 }

// A Book is one account's balance in one asset.
type Book struct{ Account, Asset uint32 }

// A Feed is all that one broker heard, over many connections.
type Feed struct {
	Broker      uint32
	Connections int
	Next        uint64 // it has been told of everything before this
	Seen        []Sighting
	Balances    map[Book]int64 // made from those entries alone
	Disorders   []string
}

// A Statement is one GET /v1/accounts/A/statement.
type Statement struct {
	Call
	Account    uint32
	Trespasses bool
	Asked      struct { // 0 where it was left out
		From, To, Limit uint64
		Day             int64
	}
	From, To, Next              uint64
	Opening, Closing            []model.Holding
	Lines, Transactions, Digest uint64
}

// A Lookup is one GET /v1/streams/NAME/N, for a transaction of a chunk that had been acknowledged.
type Lookup struct {
	Call
	Chunk  int
	Offset uint64
	Entry  Entry
}

// A StoredRow is a digest of a transaction's row in the store, or of all its rows of legs.
type StoredRow struct{ Seq, Digest uint32 }

// A Store is the two tables, in the order of their files.
type Store struct{ Transactions, Legs []StoredRow }

// A StoreCount is how many rows the tables had, just after a status had given Stored.
type StoreCount struct{ Stored, Transactions, Legs uint64 }

// A Query is one POST /v1/query.
type Query struct {
	Call
	Accounts   []uint32
	MinSeq     uint64 // 0 if it gave none
	Trespasses bool   // it names another broker's account
	Seq        uint64
	Holdings   map[uint32][]model.Holding
}

// A Look is one GET /v1/accounts/A, or with no Account one GET /v1/assets, in the words that the model has for it.
type Look struct {
	Call
	Account uint32
	Seq     uint64
	Text    string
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
	Sequenced, Executed, Anchored, Published, Final, Stored uint64 `json:",string"`
	BackedUp                                                uint64 `json:"backed_up,string"`
	HasFinal                                                bool   `json:"-"` // a gateway leaves out what it cannot know
	Batch                                                   struct {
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
	Process               int    // of an audit that follows
	FirstBatch            uint64 `json:"first_batch"`
	AnchoredBatches       uint64 `json:"anchored_batches"`
	WrongBatch            uint64 `json:"wrong_batch"`
}

// A PublishedKey is the archives' key, as the notice board gives it.
type PublishedKey struct {
	Key             string
	HasUnsignedPast bool `json:"has_unsigned_past"`
	Later           []NewKey
}

// A NewKey replaces the archives' key in a slot.
type NewKey struct {
	Number int
	Key    string
	Slot   uint64
}

// A BatchAudit is one `keelhaul audit --batch N --snapshot URL`.
type BatchAudit struct {
	Batch uint64
	Audit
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
	Pruning     bool // the archives were told to keep less than the promised 10 minutes
	Honest      bool // the load is a market in which nobody misbehaves
	Began       time.Time
	Load        Span
	Chunks      []Chunk
	Pieces      map[int][]int // the chunks that have taken the place of each one that was split
	Attempts    []Attempt
	Queries     []Query
	Parts       []Part
	Looks       []Look
	Pages       []Page
	Positions   []Position
	Statuses    []Status
	Proofs      []Proof
	Heads       []Head
	Exports     []Export
	Feeds       []Feed
	Statements  []Statement
	Lookups     []Lookup
	StoreCounts []StoreCount
	Followed    []Audit                    // each line of `keelhaul audit --follow`
	Seen        map[model.Hash]LedgerEntry // every entry that the ledger ever showed, rewritten or not

	Peaks map[string]int // the highest value that any node showed for some metrics

	Strains      []Strain
	Faults       []Fault
	Troubled     []Span // when something may have been wrong
	Gentle       []Span // when an honest market met at most one fault at a time
	Recoveries   []Recovery
	Absences     map[int][]Span // when each gateway was down, paused or out of reach
	Observations []Observation
	Failures     []string // what did not come back, or ended by itself

	// Read after the last fault.
	Log         []Entry
	Rereads     []Reread
	Chain       []LedgerEntry
	Key         PublishedKey
	Audit       *Audit
	BatchAudits []BatchAudit
	Store       *Store // nil if it is out of reach
	Drained     bool   // whether everything had to become final
}

// intern keeps millions of equal codes and messages from each taking memory.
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
