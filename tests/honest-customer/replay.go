package main

// One `keelhaul replay` is slower than the venue, so the log is replayed in segments, side by side. Each starts from
// transactions that rebuild the state before it: all that the venue has declared, and an issue of each balance in the
// follower's books. Those books come from the log's legs, and are trusted only because the segment before must end in them.

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/blake3"
)

type holding struct{ asset, amount uint64 }

// books has each account's holdings, sorted by asset.
type books [][]holding

func (b *books) add(account, asset, change uint64) {
	for uint64(len(*b)) <= account {
		*b = append(*b, nil)
	}
	place, found := slices.BinarySearchFunc((*b)[account], asset, func(h holding, asset uint64) int { return cmp.Compare(h.asset, asset) })
	if !found {
		(*b)[account] = slices.Insert((*b)[account], place, holding{asset, 0})
	}
	(*b)[account][place].amount += change
}

// file is the balances file of docs/reference/transactions.md.
func (b books) file() (text []byte) {
	for account, holdings := range b {
		for _, h := range holdings {
			if h.amount != 0 {
				text = append(strconv.AppendInt(text, int64(account), 10), ' ')
				text = append(strconv.AppendUint(text, h.asset, 10), ' ')
				text = append(strconv.AppendUint(text, h.amount, 10), '\n')
			}
		}
	}
	return text
}

type replayer struct {
	busy  sync.WaitGroup
	turns chan bool
	// The transactions so far that change anything but balances, and how long that text was when the segment began.
	declared       []byte
	declaredBefore int
	// The present segment: the balances before it, its transactions, and its results without their numbers.
	opening, txs, results []byte
}

func (r *replayer) begin() { r.turns = make(chan bool, min(runtime.NumCPU(), 8)) }

func (r *replayer) add(e *entry, expectedSeq uint64) {
	r.txs = append(append(r.txs, e.Tx...), '\n')
	r.results = append(strconv.AppendUint(append(append(r.results, e.Status...), ' '), e.Amount, 10), '\n')
	if e.Seq != expectedSeq {
		r.results = append(r.results, "a gap in the log\n"...)
	}
	for _, op := range []string{`"op":"set_`, `"op":"open_`, `"op":"list_`, `"op":"install_`} {
		if e.Status == "ok" && len(e.Legs) == 0 && bytes.Contains(e.Tx, []byte(op)) {
			r.declared = append(append(r.declared, e.Tx...), '\n')
		}
	}
}

// cut ends the segment, and has it replayed. What it gives is complete once r.busy is done.
func (r *replayer) cut(last uint64, b books) *Segment {
	segment, closing := &Segment{Last: last}, b.file()
	segment.Logged.Results, segment.Logged.Balances = blake3.Sum256(r.results), blake3.Sum256(closing)
	declared, opening, txs := r.declared[:r.declaredBefore], r.opening, r.txs
	r.declaredBefore, r.opening, r.txs, r.results = len(r.declared), closing, nil, nil
	r.turns <- true
	r.busy.Go(func() {
		segment.replay(declared, opening, txs)
		<-r.turns
	})
	return segment
}

func (s *Segment) replay(declared, opening, txs []byte) {
	start, results, balances := time.Now(), inDir(fmt.Sprint(s.Last, ".results")), inDir(fmt.Sprint(s.Last, ".balances"))
	command := exec.Command("nice", *program, "replay", "/dev/stdin", "--results", results, "--balances", balances)
	pipe := must(command.StdinPipe())
	go func() {
		input := bufio.NewWriterSize(pipe, 1<<16)
		input.Write(declared)
		for line := range bytes.Lines(opening) {
			account, rest, _ := bytes.Cut(line[:len(line)-1], []byte(" "))
			asset, amount, _ := bytes.Cut(rest, []byte(" "))
			fmt.Fprintf(input, `{"op":"issue","by":0,"first":%s,"asset":%s,"amount":%s}`+"\n", account, asset, amount)
		}
		input.Write(txs)
		input.Flush()
		pipe.Close()
	}()
	command.Stderr = os.Stderr
	s.Root = string(regexp.MustCompile("[0-9a-f]{64}").Find(must(command.Output())))
	skip, hash := bytes.Count(declared, []byte("\n"))+bytes.Count(opening, []byte("\n")), blake3.New()
	for line := range bytes.Lines(must(os.ReadFile(results))) {
		if skip--; skip < 0 {
			hash.Write(line[bytes.IndexByte(line, ' ')+1:])
		}
	}
	s.Replayed.Results, s.Replayed.Balances = [32]byte(hash.Sum(nil)), blake3.Sum256(must(os.ReadFile(balances)))
	check(os.Remove(results))
	check(os.Remove(balances))
	fmt.Printf("replayed through %d in %.0f s: root %s, as logged: %t\n", s.Last, time.Since(start).Seconds(), s.Root, s.Replayed == s.Logged)
}
