package keelhaul

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul/pb"
)

// A gateway reads no longer message. Every request that it would take fits, so no client can have had a longer one applied.
const messageBytesMax = 8 << 20

// Request is up to 8,000 transactions, which are sequenced in their order.
type Request struct {
	// ID makes it safe to send the request again. Submit makes one if it is empty. To survive a crash, make it with
	// [NewID], save it first, and afterwards call [Client.Resend].
	ID  string
	Txs []*pb.Transaction
	// Legs asks that each result also say what moved.
	Legs bool
}

// NewID makes a UUID of version 7. It holds the time, and the venue takes it for a minute, so make it just before sending.
func NewID() string {
	// uuid.NewV7 never goes back in time, so its ids would stay ahead after a fast clock was put right.
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|0x7000|binary.BigEndian.Uint64(id[:])&0x0fff)
	return id.String()
}

// Transfer moves an amount of any asset. [Tx] makes any other transaction.
func Transfer(from, to, asset uint32, amount uint64) *pb.Transaction {
	transfer := &pb.Transfer{From: from, To: to, Asset: asset, Amount: amount}
	return &pb.Transaction{Operation: &pb.Transaction_Transfer{Transfer: transfer}}
}

// Submit applies a request once, and returns its results, which are durable. Any error is an [*Error].
//
// If the venue finds the request too costly to take whole, it goes in pieces, in order.
func (c *Client) Submit(ctx context.Context, request Request) (*pb.SubmitReply, error) {
	if request.ID == "" {
		request.ID = NewID()
	}
	return c.submit(ctx, request, false)
}

// Resend is Submit for a request that may have been sent before. It is applied only once, and the error is
// [ErrRefused] only if no earlier copy can have been applied either. If Submit made the id, take it from [Error.ID].
func (c *Client) Resend(ctx context.Context, request Request) (*pb.SubmitReply, error) {
	// Without its id or its transactions this is another request, whose refusal would say nothing of the first.
	if _, err := uuid.Parse(request.ID); err != nil || len(request.Txs) == 0 {
		doubt := unknown("a resend needs the request's transactions, and the ID that its error carries")
		return nil, verdict(doubt, true, request.ID, nil)
	}
	return c.submit(ctx, request, true)
}

func (c *Client) submit(ctx context.Context, request Request, wasSent bool) (*pb.SubmitReply, error) {
	whole, err := uuid.Parse(request.ID)
	if err != nil {
		return nil, &Error{kind: ErrRefused, Code: "malformed", Message: "the id is not a UUID", ID: request.ID}
	}
	all := &pb.SubmitReply{Replayed: true}
	for size, inDoubt, began := len(request.Txs), wasSent, time.Now(); ; {
		rest := request.Txs[len(all.Results):]
		piece, id, reply := rest[:min(size, len(rest))], pieceID(whole, len(all.Results)), &pb.SubmitReply{}
		message := &pb.SubmitRequest{Id: &id, Txs: piece, Legs: &request.Legs}
		if len(all.Results) > 0 {
			message.PieceOf = proto.Uint32(uint32(len(request.Txs)))
		} else if len(piece) < len(request.Txs) {
			// The venue sees all the transactions, and so holds the id to those that come later too.
			message.Txs, message.Take = request.Txs, proto.Uint32(uint32(len(piece)))
		}
		attempt := &call{method: pb.Keelhaul_Submit_FullMethodName, request: message, reply: reply}
		if inDoubt {
			attempt.unrefused = 1
		}
		if proto.Size(message) > messageBytesMax {
			refusal := &Error{kind: ErrRefused, Code: "too_large", Message: "a request holds at most 8 MiB"}
			return nil, verdict(refusal, false, request.ID, all.Results)
		}
		pieceCtx, cancel := context.WithDeadline(ctx, began.Add(c.gateways.options.Timeout))
		failure := c.gateways.do(pieceCtx, attempt)
		cancel()
		if failure == nil {
			all.Results, all.Replayed = append(all.Results, reply.Results...), all.Replayed && reply.Replayed
			all.Warning = cmp.Or(all.Warning, reply.Warning)
			for _, result := range reply.Results {
				c.note(result.Seq)
			}
			if all.Timing, inDoubt, began = reply.Timing, wasSent, time.Now(); len(all.Results) >= len(request.Txs) {
				return all, nil
			}
			continue
		}
		if size = failure.fits; size == 0 || size == len(piece) || size > len(rest) {
			return nil, verdict(failure, attempt.inDoubt(), request.ID, all.Results)
		}
		// If another copy was cut elsewhere, its cut stands, and its sender may have gone on.
		wasSent = wasSent || failure.Code == "id_conflict"
		inDoubt = wasSent || attempt.inDoubt()
	}
}

// pieceID leaves the first piece the request's id, so that it and a late copy of the whole cannot both be applied.
func pieceID(whole uuid.UUID, offset int) string {
	if offset > 0 {
		noise := sha256.Sum256(binary.BigEndian.AppendUint32(whole[:], uint32(offset)))
		copy(whole[6:], noise[:])
		whole[6], whole[8] = 0x70|whole[6]&0x0f, 0x80|whole[8]&0x3f
	}
	return whole.String()
}

func verdict(failure *Error, inDoubt bool, id string, applied []*pb.TransactionResult) *Error {
	if failure.kind == ErrRefused && inDoubt && !failure.isFinal() {
		cause := failure
		failure = unknown("a copy may have been sequenced, though another got " + cause.Code + ": " + cause.Message)
		failure.Generation, failure.KeptThrough = cause.Generation, cause.KeptThrough
	} else if failure.kind == ErrRefused && len(applied) > 0 {
		failure.kind = ErrPartlyApplied
	}
	failure.ID, failure.Applied = id, applied
	return failure
}
