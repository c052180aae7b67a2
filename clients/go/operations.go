package keelhaul

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelhaul.example/keelhaul/pb"
)

// Operation is what a transaction can ask for.
type Operation interface {
	proto.Message
	*pb.Transfer | *pb.Sweep | *pb.Trade | *pb.Subscribe | *pb.Redeem | *pb.Atomic | *pb.SetAuthority |
		*pb.OpenAccounts | *pb.ListAsset | *pb.Issue | *pb.Retire | *pb.SetPrice | *pb.SetDate | *pb.SetFrozen |
		*pb.InstallRule | *pb.SetRule | *pb.SetDateLimit | *pb.SetFeatureLevel |
		*pb.SetAccount | *pb.SetAsset | *pb.SetOpenLimit | *pb.Reserve | *pb.Release | *pb.Capture |
		*pb.Instruct | *pb.SetHold | *pb.Cancel | *pb.Settle | *pb.Announce | *pb.Declare | *pb.PayHolders |
		*pb.Order | *pb.WithdrawOrder | *pb.CutOff | *pb.Strike | *pb.FillOrders |
		*pb.Coupon | *pb.Track | *pb.CloseDay | *pb.SetDecimals | *pb.SetTolerance
}

var operationFields = func() map[protoreflect.MessageDescriptor]protoreflect.FieldDescriptor {
	byType := map[protoreflect.MessageDescriptor]protoreflect.FieldDescriptor{}
	fields := (&pb.Transaction{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for place := range fields.Len() {
		byType[fields.Get(place).Message()] = fields.Get(place)
	}
	return byType
}()

// Tx makes a transaction of any operation, as in Tx(&pb.Cancel{Seller: 101, Buyer: 201, Ref: 7}).
func Tx[T Operation](operation T) *pb.Transaction {
	tx, fields := &pb.Transaction{}, operation.ProtoReflect()
	tx.ProtoReflect().Set(operationFields[fields.Descriptor()], protoreflect.ValueOfMessage(fields))
	return tx
}

// Instructions gives this broker's open instructions. A state other than "" selects those that are "matched",
// "unmatched" or "ready", or that wait for it.
func (c *Client) Instructions(ctx context.Context, state string) iter.Seq2[*pb.InstructionRecord, error] {
	return openItems(func(after *string) ([]*pb.InstructionRecord, string, error) {
		request := &pb.InstructionsRequest{After: after}
		if state != "" {
			request.State = &state
		}
		page, err := c.ListInstructions(ctx, request)
		return page.GetInstructions(), page.GetNext(), err
	})
}

// Reservations gives an account's reservations. Of another broker's account, they are those for this broker's accounts.
func (c *Client) Reservations(ctx context.Context, account uint32) iter.Seq2[*pb.ReservationRecord, error] {
	return openItems(func(after *string) ([]*pb.ReservationRecord, string, error) {
		page, err := c.ListReservations(ctx, &pb.AccountItemsRequest{Account: account, After: after})
		return page.GetReservations(), page.GetNext(), err
	})
}

// Orders gives an account's orders.
func (c *Client) Orders(ctx context.Context, account uint32) iter.Seq2[*pb.OrderRecord, error] {
	return openItems(func(after *string) ([]*pb.OrderRecord, string, error) {
		page, err := c.ListOrders(ctx, &pb.AccountItemsRequest{Account: account, After: after})
		return page.GetOrders(), page.GetNext(), err
	})
}

func openItems[T any](page func(after *string) ([]*T, string, error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		for after := (*string)(nil); ; {
			items, next, err := page(after)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if after = &next; next == "" {
				return
			}
		}
	}
}
