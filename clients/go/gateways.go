package keelhaul

// Getting one request answered, by whichever gateway can. clients/README.md gives the rules that this follows.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"keelhaul.example/keelhaul/pb"
)

const (
	// A request is late after twice the usual wait, but within these bounds.
	lateMin, lateMax = 10 * time.Millisecond, time.Second
	// The pause after a refusal, unless the venue asks for a longer one. It doubles.
	pauseMin, pauseMax = 20 * time.Millisecond, 500 * time.Millisecond
	// A gateway answers within 5 s, and its feed says something every second.
	copyTimeout, feedSilence = 6 * time.Second, 2500 * time.Millisecond
	// Every answer names the venue's generation in this header. In a call it names that of From or MinSeq.
	generationHeader = "keelhaul-generation"
	cannotConnect    = "cannot connect to "
	// A call names the URL that was dialed. Its answer names the connection that it came by, which may be a proxy's.
	urlHeader, proxiedHeader = "keelhaul-url", "keelhaul-proxied"
)

// gateways is all the gateways. A call begins at the one that answered last.
type gateways struct {
	conns    []*grpc.ClientConn
	batchers []*batcher
	options  Options

	mu              sync.Mutex
	preferred       int
	usualWait       time.Duration
	overloadedUntil time.Time
	generation      string
}

// call is a request, of which several copies may be sent.
type call struct {
	method         string
	request, reply proto.Message
	// A copy that went unanswered may land at any time, and the refusal of another does not say otherwise.
	// So this counts the copies that have left and have not themselves been refused.
	unrefused int
}

func (c *call) isSubmission() bool {
	submission, ok := c.request.(*pb.SubmitRequest)
	return ok && !submission.GetDryRun()
}

func (c *call) inDoubt() bool { return c.isSubmission() && c.unrefused > 0 }

type outcome struct {
	gateway int
	reply   proto.Message
	failure *Error
}

// do sends copies of a request until one is answered, it fails for good, or time ends. It returns the last failure,
// and leaves it to the caller to ask whether the call is in doubt.
func (g *gateways) do(callers context.Context, c *call) *Error {
	// gRPC would report a failure to encode as it does a broken call. But no copy of such a request can ever have left.
	encoded, err := proto.Marshal(c.request)
	if err != nil {
		return &Error{kind: ErrRefused, Code: "malformed", Message: "it cannot be encoded: " + err.Error(), final: true}
	}
	// The copies that lose are cancelled before this returns.
	var copies sync.WaitGroup
	defer copies.Wait()
	ctx, cancel := context.WithTimeout(callers, g.options.Timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	outcomes, sentAt := make(chan outcome, len(g.conns)), map[int]time.Time{}
	tried := make([]bool, len(g.conns))
	place, wait, last := g.first(), backoff{gateways: len(g.conns)}, unknown("no gateway answered in time")
	payment := asPayment(c, encoded, outcomes)
	if payment != nil {
		defer payment.isOver.Store(true)
	}
	alarm := time.NewTimer(lateMax)
	defer alarm.Stop()
	// A copy that is most likely still connecting is heard out beyond the timeout, if nothing else leaves a doubt.
	unreached := map[int]string{}
	limit := func() context.Context {
		isConnecting := c.inDoubt() && c.unrefused == len(sentAt)
		for gateway := range sentAt {
			isConnecting = isConnecting && unreached[gateway] != ""
		}
		if isConnecting {
			return callers
		}
		return ctx
	}
	for isHopeless := false; limit().Err() == nil; {
		var due <-chan time.Time
		if !isHopeless && len(sentAt) < len(g.conns) && wait.until.Before(deadline) && ctx.Err() == nil {
			alarm.Reset(max(time.Until(wait.until), time.Until(g.lateAt(c, sentAt, g.choose(place, sentAt, tried)))))
			due = alarm.C
		} else if len(sentAt) == 0 {
			break
		}
		select {
		case <-limit().Done():
		case <-due:
			chosen := g.choose(place, sentAt, tried)
			if ctx.Err() != nil || time.Until(g.lateAt(c, sentAt, chosen)) > 0 {
				continue // Time has ended, or another call has met an overload meanwhile.
			}
			place, tried[chosen] = chosen, true
			if payment != nil {
				g.batchers[place].add(payment)
			} else {
				gateway, reply := place, c.reply.ProtoReflect().New().Interface()
				copies.Go(func() {
					_, failure := g.exchange(ctx, gateway, c.method, encoded, reply)
					outcomes <- outcome{gateway, reply, failure}
				})
			}
			sentAt[place], place = time.Now(), (place+1)%len(g.conns)
			c.unrefused++
		case got := <-outcomes:
			g.learn(c, got, time.Since(sentAt[got.gateway]))
			delete(sentAt, got.gateway)
			failure := got.failure
			if failure == nil {
				proto.Merge(c.reply, got.reply)
				return nil
			}
			if delete(unreached, got.gateway); strings.HasPrefix(failure.Message, cannotConnect) {
				unreached[got.gateway] = failure.Message
				failure.Message = strings.Join(slices.Sorted(maps.Values(unreached)), "; ")
			}
			if failure.kind == ErrRefused && !failure.isProxied {
				c.unrefused--
			}
			if !isHopeless {
				last = failure
			}
			switch {
			case failure.isFault():
				wait.afterFault(failure.RetryAfter)
			case failure.isOverload() && (!g.options.ReportOverload || c.inDoubt()):
				wait.pause(failure.RetryAfter)
			case c.inDoubt() && !failure.isFinal() && failure.fits == 0:
				// Sending more is useless, but a copy that is still under way may bring results.
				isHopeless = true
			default:
				return failure
			}
		}
	}
	return last
}

// exchange sends a request once, and reports whether a proxy, or gRPC itself, may have sent it more often.
func (g *gateways) exchange(ctx context.Context, gateway int, method string, encoded []byte, reply proto.Message) (bool, *Error) {
	request := &emptypb.Empty{}
	request.ProtoReflect().SetUnknown(encoded)
	if dialed, err := url.Parse(trimmed(g.options.Gateways[gateway])); err == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, urlHeader, dialed.String())
	}
	ctx, cancel := context.WithTimeout(g.signed(ctx), copyTimeout)
	defer cancel()
	var header, trailer metadata.MD
	ctx, departures := countingDepartures(ctx)
	var ends peer.Peer
	err := g.conns[gateway].Invoke(ctx, method, request, reply, grpc.Header(&header), grpc.Trailer(&trailer), grpc.Peer(&ends))
	isProxied := marksProxy(metadata.Join(header, trailer), ends) || departures.Load() > 1
	switch {
	case err == nil || lacksTrailers(err) && proto.Size(reply) > 0:
		// What a client has seen before it renews its key is not of the generation that renews it.
		if method != pb.Keelhaul_RenewKey_FullMethodName {
			g.noteGeneration(header)
		}
		return isProxied, nil
	case departures.Load() == 0:
		g.conns[gateway].ResetConnectBackoff()
		return false, unavailable(cannotConnect + g.options.Gateways[gateway] + ": " + explain(err))
	default:
		failure := failureOf(err, trailer)
		failure.isProxied = isProxied
		return isProxied, failure
	}
}

// marksProxy reports whether the gateway got a call over another connection than this one.
func marksProxy(answer metadata.MD, ends peer.Peer) bool {
	marks := answer.Get(proxiedHeader)
	if len(marks) == 0 {
		return false
	}
	var both []byte
	for _, end := range []net.Addr{ends.LocalAddr, ends.Addr} {
		if address, isTCP := end.(*net.TCPAddr); isTCP {
			both = binary.BigEndian.AppendUint16(append(both, address.IP.To16()...), uint16(address.Port))
		}
	}
	digest := sha256.Sum256(both)
	return marks[0] != hex.EncodeToString(digest[:])
}

func (g *gateways) signed(ctx context.Context) context.Context {
	if generation := g.lastGeneration(); generation != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, generationHeader, generation)
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+g.options.Key)
}

// noteGeneration takes the header of a call that succeeded.
func (g *gateways) noteGeneration(header metadata.MD) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.generation = append(header.Get(generationHeader), g.generation)[0]
}

func (g *gateways) lastGeneration() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.generation
}

func (g *gateways) first() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.preferred
}

// lateAt says when to send another copy, if those under way stay silent. Each wait is twice the one before.
func (g *gateways) lateAt(c *call, sentAt map[int]time.Time, chosen int) time.Time {
	if len(sentAt) == 0 {
		return time.Time{}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest, patience := time.Now(), lateMax
	if (c.isSubmission() || c.method == pb.Keelhaul_Query_FullMethodName) && oldest.After(g.overloadedUntil) {
		patience = min(max(2*g.usualWait, lateMin), lateMax)
	}
	for _, sent := range sentAt {
		if sent.Before(oldest) {
			oldest = sent
		}
	}
	if g.isLost(chosen) {
		oldest = oldest.Add(redialLateness)
	}
	return oldest.Add(patience * (1<<len(sentAt) - 1))
}

func (g *gateways) learn(c *call, got outcome, waited time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case got.failure == nil && c.isSubmission():
		g.usualWait += (waited - g.usualWait) / 8
	case got.failure == nil:
	case got.failure.isFault():
		return
	case got.failure.isOverload():
		g.overloadedUntil = time.Now().Add(got.failure.RetryAfter + lateMax)
	}
	g.preferred = got.gateway
}

// backoff says until when a request must not be sent again.
type backoff struct {
	until            time.Time
	gateways, faults int
	advised, last    time.Duration
}

// afterFault lets the next gateway be tried at once, until all have failed.
func (b *backoff) afterFault(advised time.Duration) {
	b.faults, b.advised = b.faults+1, max(b.advised, advised)
	if b.faults == b.gateways {
		b.pause(b.advised)
	}
}

func (b *backoff) pause(advised time.Duration) {
	b.faults, b.advised, b.last = 0, 0, min(max(2*b.last, pauseMin), pauseMax)
	if until := time.Now().Add(max(advised, b.last) + rand.N(b.last)); until.After(b.until) {
		b.until = until
	}
}
