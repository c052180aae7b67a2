package keelhaul

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul/pb"
)

// Reads is the part of the API that changes nothing. Any error is an [*Error], and call options are ignored.
type Reads interface {
	// Query covers everybody's acknowledged writes, unless given a MinSeq.
	Query(context.Context, *pb.QueryRequest, ...grpc.CallOption) (*pb.QueryReply, error)
	GetRequest(context.Context, *pb.RequestLookup, ...grpc.CallOption) (*pb.RequestEntries, error)
	FindReference(context.Context, *pb.ReferenceLookup, ...grpc.CallOption) (*pb.ReferenceEntries, error)
	GetTransaction(context.Context, *pb.TransactionRequest, ...grpc.CallOption) (*pb.TransactionReply, error)
	GetLog(context.Context, *pb.LogRequest, ...grpc.CallOption) (*pb.LogReply, error)
	GetStatement(context.Context, *pb.StatementRequest, ...grpc.CallOption) (*pb.Statement, error)
	GetAccount(context.Context, *pb.AccountRequest, ...grpc.CallOption) (*pb.AccountRecord, error)
	GetAsset(context.Context, *pb.AssetRequest, ...grpc.CallOption) (*pb.AssetRecord, error)
	ListAssets(context.Context, *pb.AssetsRequest, ...grpc.CallOption) (*pb.AssetsReply, error)
	ListPositions(context.Context, *pb.PositionsRequest, ...grpc.CallOption) (*pb.PositionsReply, error)
	ListHolders(context.Context, *pb.HoldersRequest, ...grpc.CallOption) (*pb.PositionsReply, error)
	ListAccounts(context.Context, *pb.AccountsRequest, ...grpc.CallOption) (*pb.AccountsReply, error)
	GetBatch(context.Context, *pb.BatchRequest, ...grpc.CallOption) (*pb.Batch, error)
	GetProof(context.Context, *pb.ProofRequest, ...grpc.CallOption) (*pb.ProofReply, error)
	ListInstructions(context.Context, *pb.InstructionsRequest, ...grpc.CallOption) (*pb.InstructionsReply, error)
	GetInstruction(context.Context, *pb.InstructionRequest, ...grpc.CallOption) (*pb.InstructionRecord, error)
	SummarizeInstructions(context.Context, *pb.InstructionSummaryRequest, ...grpc.CallOption) (*pb.InstructionSummary, error)
	GetInstructionHistory(context.Context, *pb.InstructionHistoryRequest, ...grpc.CallOption) (*pb.InstructionHistory, error)
	ListReservations(context.Context, *pb.AccountItemsRequest, ...grpc.CallOption) (*pb.ReservationsReply, error)
	ListOrders(context.Context, *pb.AccountItemsRequest, ...grpc.CallOption) (*pb.OrdersReply, error)
	GetStream(context.Context, *pb.StreamRequest, ...grpc.CallOption) (*pb.StreamReply, error)
	GetStreamEntry(context.Context, *pb.ReferenceRequest, ...grpc.CallOption) (*pb.LogEntry, error)
	GetState(context.Context, *pb.StateRequest, ...grpc.CallOption) (*pb.StateReply, error)
	ListKeys(context.Context, *pb.ListKeysRequest, ...grpc.CallOption) (*pb.ListKeysReply, error)
	GetStatus(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusReply, error)
}

// reader looks to the generated code like one connection.
type reader struct{ *gateways }

func (r reader) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	read := &call{method: method, request: request.(proto.Message), reply: reply.(proto.Message)}
	if read.isSubmission() || method == pb.Keelhaul_AddKey_FullMethodName {
		return errors.ErrUnsupported // A second copy would do it twice.
	}
	switch failure := r.do(ctx, read); {
	case failure == nil:
		return nil
	case failure.kind == ErrOutcomeUnknown:
		// A read changes nothing, so there is nothing to be in doubt about.
		return unavailable(failure.Message)
	default:
		return failure
	}
}

func (reader) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

// Balances gives accounts at a point that includes all that this client has written or seen here. It needs no majority.
func (c *Client) Balances(ctx context.Context, accounts ...uint32) (*pb.QueryReply, error) {
	reply, err := c.Query(ctx, &pb.QueryRequest{Accounts: accounts, MinSeq: proto.Uint64(c.seen.Load())})
	c.note(reply.GetSeq())
	return reply, err
}

// BalanceIn gives one balance from the reply to a query, and whether that query read it. The reply's maps leave out a
// balance of 0, but also those that Assets, AfterAsset or Limit excluded.
func BalanceIn(query *pb.QueryRequest, reply *pb.QueryReply, account, asset uint32) (amount uint64, wasRead bool) {
	if len(query.Assets) > 0 && !slices.Contains(query.Assets, asset) || query.AfterAsset != nil && asset <= *query.AfterAsset {
		return 0, false
	}
	for _, held := range reply.GetAccounts() {
		if held.Account == account && (held.Next == nil || asset <= *held.Next) {
			return held.Balances[asset], true
		}
	}
	return 0, false
}

// DryRun gives the results that transactions would have had just now, each with a Seq of 0. Nothing is sequenced.
func (c *Client) DryRun(ctx context.Context, txs ...*pb.Transaction) (*pb.SubmitReply, error) {
	return pb.NewKeelhaulClient(reader{c.gateways}).Submit(ctx, &pb.SubmitRequest{Txs: txs, DryRun: proto.Bool(true)})
}

// Statement gives all the pages of a statement, in the request's order. Each opens with the balances that the next older
// one closed with, unless the account was with another broker in between.
func (c *Client) Statement(ctx context.Context, whole *pb.StatementRequest) iter.Seq2[*pb.Statement, error] {
	return func(yield func(*pb.Statement, error) bool) {
		isNewestFirst := whole.GetOrder() == "newest"
		// The last of these is read next.
		unread := []*pb.StatementRequest{proto.CloneOf(whole)}
		for len(unread) > 0 {
			request := unread[len(unread)-1]
			page, err := c.GetStatement(ctx, request)
			request.Generation = nil
			var refusal *Error
			if errors.As(err, &refusal) && refusal.Code == "forbidden" && refusal.Next > 0 {
				first, before, returnsAt := proto.CloneOf(request), refusal.Next-1, refusal.Next
				if isNewestFirst {
					first.From, request.To = &returnsAt, &before
				} else {
					first.To, request.From = &before, &returnsAt
				}
				unread = append(unread, first)
				continue
			}
			if !yield(page, err) || err != nil {
				return
			}
			switch {
			case page.Next == nil:
				unread = unread[:len(unread)-1]
			case isNewestFirst:
				request.To = page.Next
			case request.To != nil:
				request.From = page.Next
			default:
				// The end is fixed, or the statement of a busy account would never reach it.
				latest, err := c.Query(ctx, &pb.QueryRequest{})
				if err != nil {
					yield(nil, err)
					return
				}
				request.From, request.To = page.Next, &latest.Seq
			}
		}
	}
}

// Feed gives this broker's entries from a sequence number on, as they happen, with no gap or repeat whatever gateway
// fails. It ends with an error when ctx does, when the key is refused, or when all gateways fail for the timeout.
func (c *Client) Feed(ctx context.Context, from uint64) iter.Seq2[*pb.LogEntry, error] {
	return c.ResumeFeed(ctx, from, "")
}

// ResumeFeed is Feed for a position that was saved in a generation. If a recovery has not kept it, the error is "recovered".
func (c *Client) ResumeFeed(ctx context.Context, from uint64, generation string) iter.Seq2[*pb.LogEntry, error] {
	return c.feed(ctx, from, generation, false)
}

// FeedWithMarks is ResumeFeed with every set_price that is ok too. The generation may be empty.
func (c *Client) FeedWithMarks(ctx context.Context, from uint64, generation string) iter.Seq2[*pb.LogEntry, error] {
	return c.feed(ctx, from, generation, true)
}

func (c *Client) feed(ctx context.Context, from uint64, generation string, marks bool) iter.Seq2[*pb.LogEntry, error] {
	g := c.gateways
	return func(yield func(*pb.LogEntry, error) bool) {
		next, failingSince := &pb.FeedRequest{From: from, Marks: marks}, time.Time{}
		if generation != "" {
			next.Generation = &generation
		}
		for place := g.first(); ; place++ {
			failure := g.listen(ctx, g.conns[place%len(g.conns)], next, func(batch *pb.LogReply) bool {
				for _, entry := range batch.Entries {
					if !yield(entry, nil) {
						return false
					}
				}
				// A mere heartbeat does not show that the gateway can serve the feed.
				if batch.GetCaughtUp() || batch.Next > next.From {
					next, failingSince = &pb.FeedRequest{From: batch.Next, Marks: marks}, time.Time{}
				}
				return true
			})
			if failure == nil {
				return
			}
			if failure.kind == ErrOutcomeUnknown {
				failure = unavailable(failure.Message)
			}
			if failingSince.IsZero() {
				failingSince = time.Now()
			}
			if !failure.isFault() && !failure.isOverload() || time.Since(failingSince) > g.options.Timeout {
				yield(nil, failure)
				return
			}
			select {
			case <-time.After(max(failure.RetryAfter, pauseMin)):
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// listen follows one gateway's feed until that fails or falls silent, or take has had enough.
func (g *gateways) listen(ctx context.Context, conn *grpc.ClientConn, from *pb.FeedRequest, take func(*pb.LogReply) bool) *Error {
	ctx, cancel := context.WithCancel(g.signed(ctx))
	defer cancel()
	silence := time.AfterFunc(feedSilence, cancel)
	defer silence.Stop()
	feed, err := pb.NewKeelhaulClient(conn).Feed(ctx, from)
	if err != nil {
		conn.ResetConnectBackoff()
		return failureOf(err, metadata.MD{})
	}
	for {
		batch, err := feed.Recv()
		if silence.Stop(); err != nil {
			return failureOf(err, feed.Trailer())
		}
		header, _ := feed.Header()
		if g.noteGeneration(header); !take(batch) {
			return nil
		}
		silence.Reset(feedSilence)
	}
}

// WithReference gives the entries that have a reference, and on which this broker may see it, however old they are.
func (c *Client) WithReference(ctx context.Context, reference string) iter.Seq2[*pb.LogEntry, error] {
	return func(yield func(*pb.LogEntry, error) bool) {
		for from := proto.Uint64(1); from != nil; {
			page, err := c.FindReference(ctx, &pb.ReferenceLookup{Reference: reference, From: from})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			from = page.Next
		}
	}
}
