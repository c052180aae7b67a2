package main

// Keelhaul's own clients, under the same faults: the Python one, and the commands, which use the Rust one.
// What they tell their user goes into the record, as any other answer does.

import (
	"bufio"
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/blake3"

	"keelhaul/independent-check/model"
)

//go:embed python_driver.py
var pythonDriver string

// libraryRequest is more calls of a rule than a gateway takes in one request.
const libraryRequest = 64

// newRequest makes a chunk for each transaction of a request, and gives their JSON.
func (r *run) newRequest(first Chunk, separator string) (ids []int, text []byte) {
	var texts [][]byte
	for range libraryRequest {
		chunk := r.newChunk(first)
		t := r.record.opening(chunk.id, &chunk.Chunk)
		ids, texts = append(ids, chunk.id), append(texts, t.AppendJSON(nil, true))
		first.First++
	}
	return ids, bytes.Join(texts, []byte(separator))
}

func (r *run) startLibraries(calls *sync.WaitGroup) {
	calls.Go(r.writeWithPython)
	calls.Go(func() { r.repeat(200*time.Millisecond, r.submitFile) })
	calls.Go(func() { r.repeat(3*time.Second, r.exportBalances) })
}

// converse starts a program that ends when this one does.
func converse(command *exec.Cmd) (io.WriteCloser, *bufio.Scanner) {
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, os.Stdout
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	must(command.Start())
	return input, bufio.NewScanner(output)
}

// writeWithPython starts the client anew whenever there is a new `ca.pem`, as its user would.
func (r *run) writeWithPython() {
	for next := uint64(1); next > 0 && !r.stopping.Load(); {
		next = r.runPython(next)
	}
}

// runPython gives the stream's next number, or 0 if the client got stuck.
func (r *run) runPython(next uint64) uint64 {
	const broker, stream = 3, "python"
	account, trusted := r.record.hotAccount(broker), r.authorities.Load()
	r.pythonTrusts.Store(trusted)
	python := exec.Command("python3", "-Bc", pythonDriver, r.path, fmt.Sprint(broker), stream, fmt.Sprint(account), fmt.Sprint(next))
	python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src")
	input, output := converse(python)
	defer input.Close()
	for ; !r.stopping.Load() && r.authorities.Load() == trusted; time.Sleep(writeGap) {
		chunks, text := r.newRequest(Chunk{Kind: "traffic", Stream: stream, Broker: broker, First: next, Count: 1}, ",")
		began := r.now()
		var told struct {
			Code     string
			Results  []Result
			Seq      uint64
			Holdings []model.Holding
		}
		watchdog := time.AfterFunc(recoveryLimit, func() { python.Process.Kill() })
		fmt.Fprintf(input, "[%s]\n", text)
		answered := output.Scan() && json.Unmarshal(output.Bytes(), &told) == nil
		if watchdog.Stop(); !r.observe("the Python client brings every request to an outcome", answered, "chunk %d", chunks[0]) {
			return 0
		}
		call := libraryCall(Span{began, r.now()}, told.Code, "from Python")
		attempt := r.keepAttempt(Attempt{Call: call, Chunks: chunks, Results: told.Results})
		next += uint64(len(told.Results))
		if told.Seq > 0 {
			keep(r, &r.record.Queries, Query{call, []uint32{account}, attempt.lastSeq(), false, told.Seq, map[uint32][]model.Holding{account: told.Holdings}})
		}
	}
	return next
}

func (r *run) submitFile() {
	chunks, text := r.newRequest(Chunk{Kind: "file", Count: 1}, "\n")
	began := r.now()
	file, results := r.path+".file", r.path+".file-results"
	must(os.WriteFile(file, text, 0o600))
	output, err := exec.Command(r.program, "submit", file, "--stream", fmt.Sprint("file-", began), "--for", "0", "--results", results, "--cluster", r.path).CombinedOutput()
	if r.observe("`keelhaul submit` rides out faults and refusals", err == nil, "%s", output) {
		r.keepAttempt(Attempt{Call: libraryCall(Span{began, r.now()}, "ok", "from `submit`"), Chunks: chunks, Results: readResults(results)})
	}
}

func (r *run) exportBalances() {
	path, export := r.path+".balances", Export{Span: Span{Start: r.now()}}
	defer os.Remove(path)
	output, err := exec.Command(r.program, "export", "balances", path, "--cluster", r.path).CombinedOutput()
	_, said, _ := bytes.Cut(bytes.ReplaceAll(output, []byte(","), nil), []byte("up to transaction "))
	fmt.Sscanf(string(said), "%d", &export.Seq)
	if r.observe("`export balances` rides out faults", err == nil && export.Seq > 0, "%s", output) {
		export.End, export.Digest = r.now(), blake3.Sum256([]byte(readFile(path)))
		keep(r, &r.record.Exports, export)
	}
}

// followLedger starts an audit, in place of any that runs.
func (r *run) followLedger() {
	if r.follower != nil {
		r.follower.Process.Kill()
	}
	r.follower = exec.Command(r.program, "audit", "--follow", "--json", "--cluster", r.path)
	_, output := converse(r.follower)
	pid := r.follower.Process.Pid
	go func() {
		for output.Scan() {
			line := Audit{Process: pid} // one that cannot be read is not ok
			json.Unmarshal(output.Bytes(), &line)
			keep(r, &r.record.Followed, line)
		}
	}()
}

func (r *run) awaitFollower() {
	var last Audit
	r.observe("3 `audit --follow` reaches the end, through rewrites and outages", eventually(recoveryLimit, func() bool {
		r.lock.Lock()
		defer r.lock.Unlock()
		if lines := r.record.Followed; len(lines) > 0 {
			last = lines[len(lines)-1]
		}
		isRunning := (&process{node: &node{Pid: r.follower.Process.Pid}}).alive()
		return isRunning && (last.Transactions == uint64(len(r.record.Log)) || !r.record.Drained && last.Transactions >= max(r.published, 1))
	}), "it is at %+v", &last)
}
