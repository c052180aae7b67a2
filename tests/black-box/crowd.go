package main

// Many callers that share one Python client, which gathers their payments into calls.

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"keelhaul/independent-check/model"
)

//go:embed python_crowd.py
var pythonCrowd string

// crowdPython records what each caller was told. A caller has one request open at a time, and all are woken together.
func (r *run) crowdPython(broker uint32, manner string, callers int) {
	const beat = 250 * time.Millisecond
	type telling struct {
		Caller   int
		Code     string
		Results  []Result
		Seq      uint64
		Holdings []model.Holding
	}
	account := r.record.hotAccount(broker)
	python := exec.Command("python3", "-Bc", pythonCrowd, r.path, fmt.Sprint(broker), fmt.Sprint(account), manner, fmt.Sprint(callers))
	python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src")
	input, output := converse(python)
	defer input.Close()
	inboxes := make([]chan telling, callers)
	var group sync.WaitGroup
	for caller := range inboxes {
		inboxes[caller] = make(chan telling, 1)
		group.Go(func() {
			r.repeat(0, func() {
				time.Sleep(beat - r.now()%beat)
				chunk, began := r.newChunk(Chunk{Kind: "traffic", Broker: broker, Count: 2}), r.now()
				fmt.Fprintf(input, "[%d,%s]\n", caller, r.listOf(chunk))
				select {
				case told := <-inboxes[caller]:
					call := libraryCall(Span{began, r.now()}, told.Code, intern("from Python's "+manner))
					attempt := r.keepAttempt(Attempt{Call: call, Chunks: []int{chunk.id}, Results: told.Results})
					r.observe("each of the Python client's many "+manner+" gets an outcome", true, "")
					if told.Seq > 0 {
						keep(r, &r.record.Queries, Query{call, []uint32{account}, attempt.lastSeq(), false, told.Seq, map[uint32][]model.Holding{account: told.Holdings}})
					}
				case <-time.After(recoveryLimit):
					r.observe("each of the Python client's many "+manner+" gets an outcome", false, "chunk %d", chunk.id)
				}
			})
		})
	}
	go func() {
		for output.Scan() {
			var told telling
			must(json.Unmarshal(output.Bytes(), &told))
			inboxes[told.Caller] <- told
		}
	}()
	group.Wait()
}
