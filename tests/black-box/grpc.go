package main

// A plain gRPC client, with the field numbers of keelhaul.proto. Like the HTTP one, it never sends anything again.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"keelhaul/independent-check/model"
)

func number(field int, value uint64) []byte {
	return binary.AppendUvarint([]byte{byte(field << 3)}, value)
}

func nested(field int, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.AppendUvarint([]byte{byte(field<<3 | 2)}, uint64(len(body))), body...)
}

// A message is in Protocol Buffers. The API uses only integers and fields with a length.
type message []byte

// fields gives each value of a field. An integer is left encoded.
func (m message) fields(wanted uint64) (values []message) {
	for s := (scanner{rest: m}); len(s.rest) > 0 && !s.broken; {
		key, value := s.number(), s.rest
		if length := s.number(); key&7 == 2 {
			value = s.take(int(length))
		}
		if key>>3 == wanted {
			values = append(values, value)
		}
	}
	return values
}

func (m message) field(wanted uint64) message { return append(m.fields(wanted), nil)[0] }

func (m message) number(wanted uint64) uint64 {
	value, _ := binary.Uvarint(m.field(wanted))
	return value
}

// An rpc is a call that is under way. Its Call is complete once receive has given nil, or after end.
type rpc struct {
	Call
	run      *run
	outgoing *io.PipeWriter
	response *http.Response
	cancel   func()
}

// open begins a call with its first message.
func (r *run) open(gateway int, broker uint32, method string, limit time.Duration, first []byte) *rpc {
	body, outgoing := io.Pipe()
	deadline, cancel := context.WithTimeout(context.Background(), limit)
	context.AfterFunc(deadline, func() { outgoing.CloseWithError(deadline.Err()) })
	c := &rpc{Call{Span: Span{Start: r.now()}, Server: gateway, Code: "ok"}, r, outgoing, nil, cancel}
	request, _ := http.NewRequestWithContext(deadline, "POST", r.Gateways[gateway]+"/keelhaul.v1.Keelhaul/"+method, body)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "Authorization": {"Bearer " + r.Keys[broker]}}
	go func() {
		if c.send(first); method != "Session" {
			outgoing.Close()
		}
	}()
	var err error
	var network *net.OpError
	if c.response, err = r.http2.Do(request); errors.As(err, &network) && network.Op == "dial" {
		c.end(notConnected, "")
	} else if err != nil {
		c.end(noAnswer, err.Error())
	}
	return c
}

func (c *rpc) send(m []byte) {
	c.outgoing.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(m))), m...))
}

// end gives the call the HTTP status that goes with its code, so that the same checks apply.
func (c *rpc) end(code, text string) {
	if c.End == 0 {
		c.End, c.Code, c.Message, c.HTTP = c.run.now(), intern(code), intern(text), statusOf(code)
		c.cancel()
	}
}

func statusOf(code string) int {
	return cmp.Or(passingTroubles[code], answerStatuses[code], map[string]int{"too_large": 413}[code])
}

func (c *rpc) receive() message {
	if c.End > 0 {
		return nil
	}
	frame := make([]byte, 5)
	_, err := io.ReadFull(c.response.Body, frame)
	if err == nil {
		frame = make([]byte, binary.BigEndian.Uint32(frame[1:]))
		if _, err = io.ReadFull(c.response.Body, frame); err == nil {
			return frame
		}
	}
	trailer := func(name string) string { return cmp.Or(c.response.Trailer.Get(name), c.response.Header.Get(name)) }
	if err == io.EOF {
		c.Share = intern(trailer("keelhaul-share"))
		c.Fits, _ = strconv.Atoi(trailer("keelhaul-fits"))
		c.end(cmp.Or(trailer("keelhaul-code"), garbled), "gRPC status "+trailer("grpc-status")+" "+trailer("grpc-message"))
	}
	c.end(noAnswer, err.Error())
	return nil
}

// call makes a call that has one answer.
func (r *run) call(gateway int, broker uint32, method string, request ...[]byte) (message, Call) {
	c := r.open(gateway, broker, method, patience, slices.Concat(request...))
	reply := c.receive()
	c.end("ok", "")
	return reply, c.Call
}

// packedRequest is a SubmitRequest.
func packedRequest(stream string, first uint64, txs ...tx) []byte {
	var packed []byte
	for _, t := range txs {
		packed = t.AppendCanonical(packed)
	}
	if stream == "" {
		return nested(4, packed)
	}
	return slices.Concat(nested(1, []byte(stream)), number(2, first), nested(4, packed))
}

// submissions is one message of a session. Each request's id is its index.
func submissions(requests ...[]byte) (m []byte) {
	for id, request := range requests {
		m = append(m, nested(1, number(1, uint64(id)), nested(3, request))...)
	}
	return m
}

// outcome takes an Answer apart.
func outcome(answer message) (code string, results []Result) {
	return cmp.Or(string(answer.field(3).field(1)), "ok"), unpack(answer.field(2))
}

func unpack(reply message) (results []Result) {
	for _, stretch := range reply.fields(2) {
		s, first := scanner{rest: stretch.field(3)}, stretch.number(1)
		for i := range stretch.number(2) {
			results = append(results, Result{Seq: first + i, Status: model.StatusNumbered(s.number()), Amount: s.number()})
		}
	}
	return results
}

// submitPacked makes one attempt, by `Submit` or by a `Session`.
func (r *run) submitPacked(gateway int, bySession bool, parts ...submission) Attempt {
	var attempt Attempt
	var txs []tx
	head := parts[0]
	for _, part := range parts {
		attempt.Chunks, txs = append(attempt.Chunks, part.id), append(txs, r.record.transactions(part.id, &part.Chunk)...)
	}
	txs = append(txs, r.offence(head)...)
	if request := packedRequest(head.Stream, head.First, txs...); !bySession {
		reply, call := r.call(gateway, head.Broker, "Submit", request)
		attempt.Call, attempt.Results = call, unpack(reply)
	} else {
		session := r.open(gateway, head.Broker, "Session", patience, submissions(request))
		answer := session.receive().field(1)
		code, results := outcome(answer)
		session.end(code, string(answer.field(3).field(2)))
		attempt.Call, attempt.Results = session.Call, results
		attempt.Share, attempt.Fits = intern(string(answer.field(3).field(5))), int(answer.field(3).number(4))
	}
	return r.keepAttempt(attempt)
}
