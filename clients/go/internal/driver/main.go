// Driver lets the conformance suite work the client. crates/cli/tests/clients/driver.rs describes the commands.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul"
	"keelhaul.example/keelhaul/pb"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func number(word string) uint64 { return must(strconv.ParseUint(word, 10, 64)) }

func transaction(from, to uint32, word string) *pb.Transaction {
	switch word {
	case "date":
		return keelhaul.Tx(&pb.SetDate{Date: "2030-01-02"})
	case "range":
		return keelhaul.Tx(&pb.FillOrders{Asset: 1, Count: proto.Uint32(1000)})
	case "cut":
		payment := keelhaul.Transfer(from, to, 1, 1)
		payment.Memo = proto.String("für"[:2])
		return payment
	default:
		return keelhaul.Transfer(from, to, 1, number(word))
	}
}

func main() {
	options := must(keelhaul.ReadClusterFile(os.Args[1], 1))
	options.Timeout, options.ReportOverload = time.Duration(number(os.Args[2]))*time.Second, os.Args[3] == "report"
	client := must(keelhaul.New(options))
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 16<<20)
	for lines.Scan() {
		words := strings.Fields(lines.Text())
		say := func(answer ...any) { fmt.Println(append([]any{words[0]}, answer...)...) }
		go func() {
			var failure *keelhaul.Error
			switch err := obey(client, words[1], words[2:], say); {
			case !errors.As(err, &failure):
				must(0, err)
			case failure.Code == "recovered":
				say("refused recovered", failure.Generation, failure.KeptThrough)
			case errors.Is(err, keelhaul.ErrRefused):
				say("refused", failure.Code)
			case errors.Is(err, keelhaul.ErrOutcomeUnknown):
				say("unknown", failure.ID)
			case errors.Is(err, keelhaul.ErrPartlyApplied):
				say("partly", failure.Code, len(failure.Applied))
			}
		}()
	}
}

func obey(client *keelhaul.Client, command string, words []string, say func(...any)) error {
	ctx := context.Background()
	switch command {
	case "balance":
		reply, err := client.Balances(ctx, uint32(number(words[0])))
		if err != nil {
			return err
		}
		say(reply.Accounts[0].Balances[1])
	case "part":
		account, after, limit, only := uint32(number(words[0])), uint32(number(words[2])), uint32(number(words[3])), uint32(number(words[4]))
		query := &pb.QueryRequest{Accounts: []uint32{account}}
		if after > 0 {
			query.AfterAsset = &after
		}
		if limit > 0 {
			query.Limit = &limit
		}
		if only > 0 {
			query.Assets = []uint32{only}
		}
		if amount, wasRead := keelhaul.BalanceIn(query, must(client.Query(ctx, query)), account, uint32(number(words[1]))); wasRead {
			say(amount)
		} else {
			say("unread")
		}
	case "crowd":
		var callers sync.WaitGroup
		var paid, malformed atomic.Uint64
		for amount := range number(words[0]) {
			txs := []*pb.Transaction{keelhaul.Transfer(uint32(number(words[2])), uint32(number(words[3])), 1, amount)}
			callers.Go(func() {
				for range number(words[1]) {
					var failure *keelhaul.Error
					if reply, err := client.Submit(ctx, keelhaul.Request{Txs: txs}); err == nil && reply.Results[0].Amount == amount {
						paid.Add(1)
					} else if errors.As(err, &failure) && failure.Code == "malformed" {
						malformed.Add(1)
					}
				}
			})
		}
		callers.Wait()
		say(paid.Load(), malformed.Load())
	case "statement":
		pages, lines, closing := 0, 0, uint64(0)
		for page, err := range client.Statement(ctx, &pb.StatementRequest{Account: uint32(number(words[0]))}) {
			if err != nil {
				return err
			}
			pages, lines, closing = pages+1, lines+len(page.Lines), page.Closing[1]
		}
		say(pages, lines, closing)
	case "lines":
		var seqs []any
		request := &pb.StatementRequest{Account: uint32(number(words[0])), Order: &words[1], Limit: proto.Uint64(number(words[2]))}
		for page, err := range client.Statement(ctx, request) {
			if err != nil {
				return err
			}
			for _, line := range page.Lines {
				seqs = append(seqs, line.Seq)
			}
		}
		say(seqs...)
	case "why":
		if err := obey(client, words[0], words[1:], say); err != nil {
			say(strings.Join(strings.Fields(err.Error()), " "))
		}
	case "book":
		return readBook(ctx, client, uint64(number(words[0])), words[1], say)
	case "unread":
		for _, method := range pb.Keelhaul_ServiceDesc.Methods {
			if _, isRead := reflect.TypeFor[keelhaul.Reads]().MethodByName(method.MethodName); !isRead {
				words = append(words, method.MethodName)
			}
		}
		say(strings.Join(words, " "))
	case "generation":
		say(client.Generation())
	case "note":
		note(ctx, client, words[0], number(words[1]), say)
	case "agree":
		agree(ctx, client, uint32(number(words[0])), number(words[1]), say)
	case "renew":
		key, err := client.RenewKey(ctx, words[0])
		if err != nil {
			return err
		}
		say(key)
	case "feed":
		for entry, err := range client.ResumeFeed(ctx, number(words[0]), strings.Join(words[1:], "")) {
			if err != nil {
				return err
			}
			say(entry.Seq)
		}
	default:
		request, send := keelhaul.Request{ID: strings.TrimPrefix(words[0], "-")}, client.Submit
		for _, amount := range words[3:] {
			request.Txs = append(request.Txs, transaction(uint32(number(words[1])), uint32(number(words[2])), amount))
		}
		if command == "try" {
			reply, err := client.DryRun(ctx, request.Txs...)
			for _, result := range reply.GetResults() {
				say(result.Status, result.GetReason())
			}
			return err
		}
		if command == "resend" {
			send = client.Resend
		}
		reply, err := send(ctx, request)
		if err != nil {
			return err
		}
		answer := []any{map[bool]string{false: "ok", true: "replayed"}[reply.Replayed]}
		for _, result := range reply.Results {
			answer = append(answer, result.Seq)
		}
		say(answer...)
	}
	return nil
}
