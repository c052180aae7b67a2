package keelhaul

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul/pb"
)

// Positions gives the pages of every balance of the accounts that this broker carried at one moment, which is the
// request's At or Date, or else now. All pages are of that moment, and one may be empty though more follow.
func (c *Client) Positions(ctx context.Context, request *pb.PositionsRequest) iter.Seq2[*pb.PositionsReply, error] {
	return pagesAfter(request.After, func(after *string) (*pb.PositionsReply, error) {
		request := proto.CloneOf(request)
		request.After = after
		return c.ListPositions(ctx, request)
	})
}

// Holders is Positions for one asset. The venue and the asset's agent get every broker's holders.
func (c *Client) Holders(ctx context.Context, request *pb.HoldersRequest) iter.Seq2[*pb.PositionsReply, error] {
	return pagesAfter(request.After, func(after *string) (*pb.PositionsReply, error) {
		request := proto.CloneOf(request)
		request.After = after
		return c.ListHolders(ctx, request)
	})
}

// Accounts gives the pages of the accounts that this broker carried at one moment.
func (c *Client) Accounts(ctx context.Context, request *pb.AccountsRequest) iter.Seq2[*pb.AccountsReply, error] {
	return pagesAfter(request.After, func(after *string) (*pb.AccountsReply, error) {
		request := proto.CloneOf(request)
		request.After = after
		return c.ListAccounts(ctx, request)
	})
}

func pagesAfter[Page interface{ GetNext() string }](first *string, read func(after *string) (Page, error)) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for after := first; ; {
			page, err := read(after)
			if !yield(page, err) || err != nil || page.GetNext() == "" {
				return
			}
			after = proto.String(page.GetNext())
		}
	}
}
