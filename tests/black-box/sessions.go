package main

// A session that goes on sending while its gateway is paused, each submission in a message and a frame of its own.

import (
	"slices"
	"syscall"
	"time"
)

func pausedSessions() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			plays = append(plays, func() {
				o.with(o.role("gateway")[:1], func(one []*process) { o.sendThroughPause(one[0], 5000<<(i%3), time.Second) })
				o.awaitHealth()
				o.expectService("service and settlement go on after a gateway's pause", "with a busy session")
			})
		}
		return plays
	})
}

// sendThroughPause records each submission as an attempt. One that is not answered has the code with which the session ended.
func (o *operator) sendThroughPause(gateway *process, count int, pause time.Duration) {
	const claim, broker = "5 after a gateway's pause, a session answers each submission within 5 s, or ends with a refusal", 7
	var ids []int
	var messages [][]byte
	for place := range uint64(count) {
		chunk := o.newChunk(Chunk{Kind: "traffic", Broker: broker, Count: 2, Cheap: true})
		request := packedRequest("", 0, o.record.transactions(chunk.id, &chunk.Chunk)...)
		ids, messages = append(ids, chunk.id), append(messages, nested(1, number(1, place), nested(3, request)))
	}
	ping := number(2, 1)
	session := o.open(slices.Index(o.Gateways, gateway.URL), broker, "Session", serviceLimit, ping)
	defer session.end("ok", "")
	if !o.observe(claim, session.receive() != nil, "it did not open: %s", session.describe()) {
		return
	}
	gateway.signal(syscall.SIGSTOP)
	began := o.now()
	go func() {
		for _, m := range messages {
			session.send(m)
		}
	}()
	time.Sleep(pause)
	o.note("pause", began, []*process{gateway})
	gateway.signal(syscall.SIGCONT)

	woke, answered, left, endings := o.now(), make([]bool, count), count, map[string]int{}
	for left > 0 && session.End == 0 {
		for _, answer := range session.receive().fields(1) {
			place := answer.number(1)
			code, results := outcome(answer)
			o.observe(claim, !answered[place] && o.now()-woke <= 5*time.Second, "submission %d got %s again, or after %v", place, code, o.now()-woke)
			call := Call{Span: Span{began, o.now()}, Server: session.Server, HTTP: statusOf(code), Code: intern(code)}
			o.keepAttempt(Attempt{Call: call, Chunks: ids[place : place+1], Results: results})
			answered[place], left, endings[code] = true, left-1, endings[code]+1
		}
	}
	o.say("%d submissions got %v within %v, and %d nothing", count, endings, o.now()-woke, left)
	o.observe(claim, left == 0 || session.Code == "overloaded" && session.End-woke <= 5*time.Second, "%d of %d have no answer: %s", left, count, session.describe())
	for place := range count {
		if !answered[place] {
			o.keepAttempt(Attempt{Call: session.Call, Chunks: ids[place : place+1]})
		}
	}
}
