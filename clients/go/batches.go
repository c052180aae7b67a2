package keelhaul

// Sending the payments that have gathered for a gateway in one call. This lies beneath the retries, so each copy keeps
// its own id and outcome. There is no timer: a copy waits only while the gateway has all the calls that it may.

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"keelhaul.example/keelhaul/pb"
)

const (
	callsMax      = 8
	batchMax      = 1000
	paymentTxsMax = 4
	// The number of SubmitEachRequest's field `requests`.
	requestsField = 1
)

// payment is a request that may share a call. It is encoded, since a copy can outlive its caller's hold on the message.
type payment struct {
	encoded  []byte
	outcomes chan<- outcome
	// Nobody waits for it any more.
	isOver atomic.Bool
}

// asPayment gives nil for a request that may be slow, and would hold the others up, or that must not wait, as a freeze.
func asPayment(c *call, encoded []byte, outcomes chan<- outcome) *payment {
	request, _ := c.request.(*pb.SubmitRequest)
	if !c.isSubmission() || c.inDoubt() || request.GetLegs() || len(request.Txs) > paymentTxsMax {
		return nil
	}
	for _, tx := range request.Txs {
		switch tx.GetOperation().(type) {
		case *pb.Transaction_SetFrozen, *pb.Transaction_SetAuthority, *pb.Transaction_SetAsset,
			*pb.Transaction_SetRule, *pb.Transaction_InstallRule:
			return nil
		}
	}
	if len(encoded) > messageBytesMax/batchMax/2 {
		return nil
	}
	return &payment{encoded: encoded, outcomes: outcomes}
}

// batcher has one gateway's payments.
type batcher struct {
	*gateways
	gateway int

	lock    sync.Mutex
	waiting []*payment
	calls   int
}

func (b *batcher) add(p *payment) {
	b.lock.Lock()
	defer b.lock.Unlock()
	if b.waiting = append(b.waiting, p); b.calls < callsMax && len(b.waiting)%batchMax == 1 {
		b.calls++
		go func() {
			for batch := b.take(); batch != nil; batch = b.take() {
				b.send(batch)
			}
		}()
	}
}

// take gives up its caller's place among the calls if nothing waits.
func (b *batcher) take() (batch []*payment) {
	b.lock.Lock()
	defer b.lock.Unlock()
	for ; len(b.waiting) > 0 && len(batch) < batchMax; b.waiting = b.waiting[1:] {
		if !b.waiting[0].isOver.Load() {
			batch = append(batch, b.waiting[0])
		}
	}
	if batch == nil {
		b.calls--
	}
	return batch
}

func (b *batcher) send(batch []*payment) {
	if len(batch) == 1 {
		b.sendAlone(batch[0])
		return
	}
	var encoded []byte
	for _, p := range batch {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, requestsField, protowire.BytesType), p.encoded)
	}
	reply := &pb.SubmitEachReply{}
	isProxied, failure := b.exchange(context.Background(), b.gateway, pb.Keelhaul_SubmitEach_FullMethodName, encoded, reply)
	if failure == nil && len(reply.Answers) != len(batch) {
		failure = unknown("the gateway did not answer each request")
	}
	for place, p := range batch {
		switch {
		case failure != nil && failure.blamesCall():
			go b.sendAlone(p)
		case failure != nil:
			own := *failure
			p.outcomes <- outcome{b.gateway, nil, &own}
		case reply.Answers[place].Reply != nil:
			p.outcomes <- outcome{b.gateway, reply.Answers[place].Reply, nil}
		default:
			own := failureFrom(reply.Answers[place].Error)
			own.isProxied = isProxied
			p.outcomes <- outcome{b.gateway, nil, own}
		}
	}
}

func (b *batcher) sendAlone(p *payment) {
	reply := &pb.SubmitReply{}
	_, failure := b.exchange(context.Background(), b.gateway, pb.Keelhaul_Submit_FullMethodName, p.encoded, reply)
	p.outcomes <- outcome{b.gateway, reply, failure}
}
