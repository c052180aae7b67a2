package main

// "Each broker" of docs/reference/gateway-budgets.md: what one may hold at a gateway, and that the others are served meanwhile.

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func (r *run) sessionCount() {
	const claim, broker = "a broker has 127 sessions at a gateway, and others are served meanwhile", 60
	defer r.awaitHangUp(claim, broker)
	for i := range 128 {
		session := r.open(0, broker, "Session", time.Minute, number(2, 1))
		defer session.end("ok", "")
		session.receive()
		r.expect(claim, map[bool]string{true: "ok", false: "overloaded"}[i < 127], session.Call)
	}
	r.expectCall(claim, "ok", broker+1, "Submit", packedRequest("", 0, marker(0, broker+1)))
}

// awaitHangUp waits until the gateway has freed what a broker's abandoned calls held, as other brokers have less until then.
// It shows by the broker's having all its sessions again. Those are not abandoned in turn: the gateway is heard to end each.
func (r *run) awaitHangUp(claim string, broker uint32) {
	var sessions []*rpc
	const limit = time.Second // sooner than the held calls would have timed out
	freed := eventually(limit, func() bool {
		for len(sessions) < 127 {
			session := r.open(0, broker, "Session", time.Minute, number(2, 1))
			if session.receive() == nil {
				return false
			}
			sessions = append(sessions, session)
		}
		return true
	})
	r.observe(claim, freed, "a second after it hung up, broker %d has room for only %d sessions", broker, len(sessions))
	for _, session := range sessions {
		for session.outgoing.Close(); session.receive() != nil; {
		}
	}
}

// crowd opens connections to a gateway, each of which first sends a request if it has a key, and then one more, on which another
// broker pays. It counts those that the gateway closes. The payer's stays open too, as it takes one of the brokers' places.
func (r *run) crowd(claim string, count int, key string) int {
	var closed atomic.Int64
	var readers sync.WaitGroup
	var connections []net.Conn
	connect := func() net.Conn {
		connection, err := net.Dial("tcp", strings.TrimPrefix(r.Gateways[1], "http://"))
		must(err)
		connections = append(connections, connection)
		return connection
	}
	for range count {
		if connection := connect(); key != "" {
			fmt.Fprintf(connection, "GET /v1/streams/none HTTP/1.1\r\nHost: venue\r\nAuthorization: Bearer %s\r\n\r\n", key)
			connection.Read(make([]byte, 1)) // by its answer the key has been seen
		}
	}
	err := payOn(connect(), r.Keys[1])
	r.observe(claim, err == nil, "a payment beside the crowd failed: %v", err)
	for _, connection := range connections {
		defer connection.Close()
		readers.Go(func() {
			connection.SetDeadline(time.Now().Add(10*time.Second + 200*time.Millisecond)) // idle means five to ten seconds
			if _, err := io.Copy(io.Discard, connection); !os.IsTimeout(err) {
				closed.Add(1)
			}
		})
	}
	readers.Wait()
	return int(closed.Load())
}

func payOn(connection net.Conn, key string) error {
	request, _ := http.NewRequest("POST", "http://venue/v1/transactions", strings.NewReader(`{"txs":[`+payment+`]}`))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + key}}
	connection.SetDeadline(time.Now().Add(patience))
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != 200 {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return err
}

// connectionCount needs nodes that may open 20,000 files, as `run` arranges.
func (r *run) connectionCount() {
	const claim = "a gateway closes no connection while it has room, and keeps 4,096 of its 20,000 files for its own work"
	const payer, room = 1, 20000 - 4096
	for _, trial := range []struct {
		key                 string
		count, fewest, most int
	}{
		{"", 5000, 0, 0},
		{r.Keys[80], 15000 - 100, 0, 0},
		{"", room + 200, 200, room + 200 - 4096},
		{r.Keys[80], room + 200, 200 + payer, room + 200 + payer - 4096},
	} {
		r.client.CloseIdleConnections()
		closed := r.crowd(claim, trial.count, trial.key)
		r.observe(claim, trial.fewest <= closed && closed <= trial.most, "%d of %d were closed", closed, trial.count+payer)
	}
}

// costlyRequests needs the set-up's rules, which declare a cost of 400,000.
func (r *run) costlyRequests() {
	const claim, broker = "shares: a request that is too costly says exactly how much of it fits, and adds nothing", 2
	trade := tx{Op: "trade", By: broker, Buyer: marketMaker, Seller: r.record.hotAccount(broker), Asset: holdingsOf(broker)[0], Quantity: 10, Price: 1e6}
	post := func(count int) Call {
		return r.post(broker, strings.Join(slices.Repeat([]string{string(trade.AppendJSON(nil, true))}, count), ","))
	}
	before, whole := r.readStatus().Executed, post(8000)
	if !r.observe(claim, whole.Code == "too_large" && whole.HTTP == 413 && whole.Fits > 0, "%s", whole.describe()) {
		return
	}
	r.expect(claim, "too_large", post(whole.Fits+1))
	r.observe(claim, r.readStatus().Executed == before, "something was sequenced")
	r.expect(claim, "ok", post(whole.Fits))
}

// holdCalls begins calls whose bodies never end, and counts those that are refused for it. Each states its length and sends nothing,
// but for the first, which states none and sends that much. All together could not send it in time, at a broker's bandwidth.
func (r *run) holdCalls(claim string, broker uint32, count, bodyBytes int) int64 {
	var refused atomic.Int64
	var calls sync.WaitGroup
	// A call whose body does not come is refused only after 2 s.
	held, cancel := context.WithTimeout(context.Background(), (2+3)*time.Second)
	defer cancel()
	for i := range count {
		calls.Go(func() {
			sent, stated := "", bodyBytes
			if i == 0 {
				sent, stated = strings.Repeat(" ", bodyBytes), -1
			}
			rest, silence := io.Pipe()
			context.AfterFunc(held, func() { silence.CloseWithError(held.Err()) })
			body := struct {
				io.Reader
				io.Closer
			}{io.MultiReader(strings.NewReader(sent), rest), rest}
			request, _ := http.NewRequestWithContext(held, "POST", r.Gateways[0]+"/v1/transactions", body)
			request.ContentLength = int64(stated)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + r.Keys[broker]}}
			if response, err := r.http2.Do(request); err == nil && response.StatusCode == 429 {
				refused.Add(1)
			}
		})
	}
	time.Sleep(2 * time.Second)
	r.expectCall(claim, "ok", 1, "Submit", packedRequest("", 0, marker(0, 1)))
	calls.Wait()
	return refused.Load()
}

func (r *run) openCalls() {
	const claim = "a broker has 256 MiB at a gateway, of which an open call takes 8 KiB and its body, and others are served meanwhile"
	for i, trial := range []struct {
		count, bodyBytes int
		refused          bool
	}{{4096, 56 << 10, false}, {4097, 56 << 10, true}, {7, 31 * mebibyte, false}, {9, 31 * mebibyte, true}} {
		broker := uint32(70 + i)
		refused := r.holdCalls(claim, broker, trial.count, trial.bodyBytes)
		r.observe(claim, refused > 0 == trial.refused, "%d were refused of %+v", refused, trial)
		r.awaitHangUp(claim, broker)
	}
}

// flood overloads the cluster from one broker, beside one who asks for little.
// That cannot be one of the forty, as each of them has its part of the load and of the bursts.
func (o *operator) flood() {
	const greedy, modest, floods, wavesMax, refusalsEnough = brokers, modestBroker, 16, 6, 100
	var greedyTally, modestTally struct{ sent, refused atomic.Int64 }
	var calls sync.WaitGroup
	var over, refusing atomic.Bool
	send := func(broker uint32, count int, sent, refused *atomic.Int64) {
		if o.submitPacked(0, false, o.newChunk(Chunk{Kind: "traffic", Broker: broker, Count: count})).Code == "overloaded" {
			refusing.Store(true)
			refused.Add(1)
		}
		// What was admitted before the first refusal says nothing of who is served under overload.
		if refusing.Load() {
			sent.Add(1)
		}
	}
	offer := func(broker uint32, count int, sent, refused *atomic.Int64) {
		const requestMax = 50 // more could be too costly for one request
		for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
			var requests sync.WaitGroup
			for left := count; left > 0; left -= requestMax {
				requests.Go(func() { send(broker, min(left, requestMax), sent, refused) })
			}
			requests.Wait()
		}
	}
	began := o.now()
	calls.Go(func() { offer(modest, 2, &modestTally.sent, &modestTally.refused) })
	// A quick cluster takes all that one wave offers, so more join in until it is overloaded.
	overloaded := false
	for wave := 0; wave < wavesMax && !overloaded; wave++ {
		for range floods {
			calls.Go(func() { offer(greedy, 4000, &greedyTally.sent, &greedyTally.refused) })
		}
		overloaded = eventually(serviceLimit/wavesMax, func() bool { return greedyTally.refused.Load() >= refusalsEnough && modestTally.sent.Load() >= 20 })
	}
	over.Store(true)
	calls.Wait()
	greedyShare := float64(greedyTally.refused.Load()) / float64(greedyTally.sent.Load())
	modestShare := float64(modestTally.refused.Load()) / float64(modestTally.sent.Load())
	o.say("refused: %.2f of the greedy broker's %d requests, and %.2f of the modest one's %d",
		greedyShare, greedyTally.sent.Load(), modestShare, modestTally.sent.Load())
	o.observe("under overload, a broker that offers little is admitted first", overloaded && modestShare < greedyShare/2,
		"%.2f against %.2f, of %d refusals", modestShare, greedyShare, greedyTally.refused.Load())
	o.note("flood", began, nil)
}
