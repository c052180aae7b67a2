package main

// "Limits" and "gRPC" of docs/reference/api.md, on a quiet cluster. Each limit is tried from both sides.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelhaul/independent-check/model"
)

const mebibyte = 1 << 20

func limits() (bool, error) {
	r, err := launch()
	if err != nil {
		return false, err
	}
	r.ruleLimits()
	r.twins()
	r.costlyRequests()
	r.strictPacking()
	r.resumption()
	r.requestSizes()
	r.querySizes()
	r.streamCount()
	r.pageSizes()
	r.sessionCount()
	r.openCalls()
	r.connectionCount()
	return observed(r.record).report(), nil
}

// postAll submits as the venue.
func (r *run) postAll(txs ...tx) ([]Result, Call) {
	var answer struct{ Results []Result }
	body := []byte(`{"txs":[`)
	for _, t := range txs {
		body = append(t.AppendJSON(body, true), ',')
	}
	call := r.ask(r.anyGateway(), 0, "/v1/transactions", append(body[:len(body)-1], "]}"...), &answer)
	return answer.Results, call
}

func (r *run) expectCall(claim, code string, broker uint32, method string, request ...[]byte) message {
	reply, call := r.call(0, broker, method, request...)
	r.observe(claim, call.Code == code, "%s should get %s: %s", method, code, call.describe())
	return reply
}

func (r *run) twins() {
	const claim = "each HTTP call has its gRPC twin"
	twin := func(method string, fits func(message) bool, request ...[]byte) message {
		reply := r.expectCall(claim, "ok", 0, method, request...)
		r.observe(claim, fits(reply), "%s gave %x", method, []byte(reply))
		return reply
	}
	transfer := tx{Op: "transfer", From: 1003, To: 1004, Asset: cash, Amount: 7}
	seq := r.readStatus().Executed + 1
	twin("Submit", func(m message) bool { return m.field(1).number(1) == seq && m.field(1).number(3) == 7 },
		nested(1, []byte("twin")), number(2, 1), nested(3, nested(2, number(1, 1003), number(2, 1004), number(3, cash), number(4, 7))))
	twin("GetStream", func(m message) bool { return m.number(1) == 2 }, nested(1, []byte("twin")))
	twin("GetStatus", func(m message) bool { return m.number(3) == seq })
	twin("Query", func(m message) bool {
		return slices.ContainsFunc(m.field(2).fields(2), func(b message) bool { return b.number(1) == cash && b.number(2) == 3e6+7 })
	}, number(1, 1004))
	twin("GetLog", func(m message) bool { return slices.Equal(m.field(1).field(5), transfer.AppendCanonical(nil)) }, number(1, seq), number(3, 1))
	twin("GetTransaction", func(m message) bool {
		return model.Fingerprint(m.field(1).field(2)) == model.Fingerprint(transfer.AppendJSON(nil, true))
	}, number(1, seq))
	var first struct{ Root string }
	r.ask(0, 0, "/v1/batches/1", nil, &first)
	twin("GetBatch", func(m message) bool { return string(m.field(7)) == first.Root }, number(1, 1))
	twin("GetProof", func(m message) bool { return m.number(3) == 3e6 }, number(1, 1005), number(2, cash))
	key := twin("AddKey", func(m message) bool { return m.number(2) == 9 }, number(1, 9))
	twin("ListKeys", func(m message) bool { return len(m.fields(1)) == len(r.Keys)+1 })
	twin("RevokeKey", func(m message) bool { return m.number(2) == 9 }, nested(1, key.field(1)))
	r.expectCall(claim, "forbidden", 2, "Query", number(1, 1004))
	r.expectCall(claim, "forbidden", 2, "GetState")
	r.expectCall(claim, "unauthenticated", 9999, "GetStatus")
}

func (r *run) strictPacking() {
	const claim, good = "`packed` is checked as strictly as JSON", "\x01\x00\x00\x07\x09\x01\xf4\x03" // the example of docs/reference/encodings.md
	r.expectCall(claim, "ok", 1, "Submit", nested(4, []byte(good)))
	before := r.readStatus().Executed
	group := func(members int) string { return "\x01\x01" + unsigned(members) + strings.Repeat(good[2:], members) }
	badRule := installation(5, edited(func(m *module) { m.memories = []string{memory(17)} }).encode())
	for _, bad := range []string{
		good[:7], "\x01\x0c", "\x01\x00\x05\x07\x09\x01\x01", // cut short; no such operation; no such movement
		good[:6] + "\x00", good[:6] + strings.Repeat("\x80", 9) + "\x01", // the amounts 0 and 2^63
		"\x80\x80\x04" + good[1:], "\x01\x00\x00\x80\x80\x80\x80\x10\x09\x01\x01", // broker 2^16 and account 2^32
		"\x00\x09\x07\x02", "\x00\x08" + unsigned(int(model.Day(2200, 1, 1))), "\x00\x03\x07" + unsigned(1001) + "\x01\x00", // a flag, a date, a count
		"\x00\x04\x07\x01\x7f\x00", group(1), group(17), string(badRule.AppendCanonical(nil)),
	} {
		_, call := r.call(0, 0, "Submit", nested(4, []byte(good+bad)))
		r.observe(claim, call.Code == "malformed", "%x: %s", bad, call.describe())
	}
	r.expectCall(claim, "too_large", 1, "Submit", nested(4, []byte(strings.Repeat(good, 8001))))
	r.expectCall(claim, "ok", 1, "Submit", nested(4, []byte(strings.Repeat(good, 7999)+group(16))))
	r.observe(claim, r.readStatus().Executed == before+8000, "a refused request added something")
	r.expectCall(claim, "ok", 1, "Submit", nested(4, []byte(good[:7]+"\x83\x00")))
	logged := r.expectCall(claim, "ok", 0, "GetLog", number(1, before+8001), number(3, 1)).field(1).field(5)
	r.observe(claim, string(logged) == good, "an integer with a needless byte is logged as %x", []byte(logged))
}

// modulesOfSize are transactions whose encodings take exactly that many bytes.
func modulesOfSize(size int) (txs []tx) {
	const overhead, usual = 6, 40000
	for ; size > 60000; size -= usual {
		txs = append(txs, installation(1, plainOfSize(usual-overhead)))
	}
	return append(txs, installation(1, plainOfSize(size-overhead)))
}

var bothSides = []string{"ok", "too_large"}

func (r *run) requestSizes() {
	const claim = "a request may take 6 MiB packed, 32 MiB of JSON, or a gRPC message of 8 MiB"
	for over, code := range bothSides {
		r.expectCall(claim, code, 0, "Submit", packedRequest("", 0, modulesOfSize(6*mebibyte+over)...))
		_, call := r.postAll(modulesOfSize(6*mebibyte + over)...)
		r.expect(claim, code, call)
		r.expect(claim, code, r.post(1, payment+strings.Repeat(" ", 32*mebibyte+over-len(`{"txs":[]}`+payment))))
		request := packedRequest("", 0, marker(0, 1))
		_, call = r.call(0, 1, "Submit", request, nested(15, make([]byte, 8*mebibyte+over-len(request)-5))) // an unknown field, which is skipped
		r.observe(claim, call.Code == code || over > 0 && strings.HasPrefix(call.Message, "gRPC status 11 "), "%s", call.describe())
	}
}

func (r *run) querySizes() {
	const claim = "a query may name 10,000 accounts, or the venue's 200,000, with 1,000,000 balances"
	const first, count, assets, broker = 1000000, 200001, 5, 41
	var txs []tx
	for from := uint32(0); from < count; from += 1000 {
		txs = append(txs, tx{Op: "open_accounts", First: first + from, Count: 1000, Broker: broker})
		for asset := range uint32(assets) {
			txs = append(txs, tx{Op: "issue", Asset: firstBond + asset, First: first + from, Count: 1000, Amount: 1})
		}
	}
	r.postAll(txs...)
	query := func(code string, broker uint32, count int) {
		accounts := make([]int, count)
		for i := range accounts {
			accounts[i] = first + i
		}
		var answer struct{ Accounts []struct{} }
		body, _ := json.Marshal(map[string]any{"accounts": accounts})
		call := r.ask(0, broker, "/v1/query", body, &answer)
		r.observe(claim, call.Code == code && (code != "ok" || len(answer.Accounts) == count), "%d should get %s: %s", count, code, call.describe())
	}
	for over, code := range bothSides {
		query(code, broker, 10000+over)
		query(code, 0, 200000+over)
	}
	r.postAll(tx{Op: "issue", Asset: cash, First: first, Count: 1, Amount: 1})
	query("too_large", 0, 200000)
}

// pipeline sends requests in messages of one session, without waiting for any answer.
func (r *run) pipeline(broker uint32, requests [][]byte) (codes map[string]int, seqs []uint64) {
	session := r.open(0, broker, "Session", time.Minute, number(2, 1))
	defer session.end("ok", "")
	r.observe("a session answers a ping", session.receive().number(2) == 1, "%s", session.describe())
	for _, id := range []uint64{7, 1<<64 - 1, 1} {
		session.send(append(number(2, 1), number(3, id)...))
		repeated := session.receive().number(3)
		r.observe("the answer to a ping repeats its ping_id", repeated == id, "%d for %d", repeated, id)
	}
	go func() {
		for id, request := range requests {
			session.send(nested(1, number(1, uint64(id)), nested(3, request)))
		}
	}()
	codes, seqs = map[string]int{}, make([]uint64, len(requests))
	for open := len(requests); open > 0 && session.End == 0; {
		for _, answer := range session.receive().fields(1) {
			code, results := outcome(answer)
			if codes[code], open = codes[code]+1, open-1; len(results) > 0 {
				seqs[answer.number(1)] = results[0].Seq
			}
		}
	}
	return codes, seqs
}

func (r *run) streamCount() {
	const claim, broker, streamsKept, step = "a broker has any number of streams, and none is applied twice", 50, 65536, 2048
	var requests [][]byte
	for i := range uint64(step) {
		requests = append(requests, packedRequest("0", 1+i, marker(0, broker)))
	}
	codes, seqs := r.pipeline(broker, requests)
	r.observe("a session admits a stream's pipelined requests in order", codes["ok"] == step && slices.IsSorted(seqs), "%v", codes)
	oldest := seqs[0]
	for first := 0; first < streamsKept; first += step {
		for i := range requests {
			requests[i] = packedRequest(fmt.Sprint(first+i), 1, marker(0, broker))
		}
		codes, _ = r.pipeline(broker, requests)
		r.observe(claim, codes["ok"] == step, "from %d: %v", first, codes)
	}
	// Now the venue keeps only the newer half in memory.
	r.expectCall(claim, "ok", broker, "Submit", packedRequest("one more", 1, marker(0, broker)))
	for i := range requests {
		requests[i] = packedRequest("another", 1+uint64(i), marker(0, broker))
	}
	codes, seqs = r.pipeline(broker, requests[:256])
	r.observe("a session admits a stream's pipelined requests in order", codes["ok"] == 256 && slices.IsSorted(seqs), "%v", codes)
	codes, again := r.pipeline(broker, [][]byte{packedRequest("0", 1, marker(0, broker))})
	r.observe(claim, codes["ok"] == 1 && again[0] == oldest, "%v: %d, and at first %d", codes, again[0], oldest)
	r.expectCall(claim, "out_of_order", broker, "Submit", packedRequest("2", 3, marker(0, broker)))
	r.expectCall(claim, "stream_conflict", broker, "Submit", packedRequest("3", 1, marker(1, broker)))
	r.expectCall(claim, "ok", broker, "Submit", packedRequest("1", 2, marker(0, broker)))
	r.expectCall(claim, "ok", broker+1, "Submit", packedRequest("one more", 1, marker(0, broker+1)))
}

func (r *run) pageSizes() {
	const claim = "a page of the log has at most 100,000 entries and 16 MiB"
	from := r.readStatus().Executed + 1
	for range 13 {
		r.expectCall(claim, "ok", 0, "Submit", packedRequest("", 0, slices.Repeat([]tx{marker(0, 0)}, 8000)...))
	}
	page := r.readPage(0, from, 200000)
	r.observe(claim, page.Code == "ok" && len(page.Entries) <= 100000 && page.Next == from+uint64(len(page.Entries)), "%d %s", len(page.Entries), page.describe())
	from = r.readStatus().Executed + 1
	for range 4 {
		r.expectCall(claim, "ok", 0, "Submit", packedRequest("", 0, modulesOfSize(5*mebibyte)...))
	}
	for packed := range uint64(2) {
		reply := r.expectCall(claim, "ok", 0, "GetLog", number(1, from), number(3, packed))
		r.observe(claim, reply.number(2) > from && len(reply) <= 16*mebibyte, "%d bytes", len(reply))
	}
}
