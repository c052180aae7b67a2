// Pays through nothing but the generated stub and gRPC's own retry policy, and kills a gateway meanwhile.
// Its arguments are the key, that gateway's process id, and the gateways' URLs. Accounts 1 and 2 must be the key's.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"keelhaul.example/keelhaul/pb"
)

const policy = `{"loadBalancingConfig": [{"round_robin": {}}], "methodConfig": [{
	"name": [{"service": "keelhaul.v1.Keelhaul", "method": "Submit"}], "waitForReady": true, "timeout": "120s",
	"retryPolicy": {"maxAttempts": 5, "initialBackoff": "0.02s", "maxBackoff": "1s", "backoffMultiplier": 3,
		"retryableStatusCodes": ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED"]}}]}`

const senders, paymentsEach = 64, 20

func main() {
	victim, _ := strconv.Atoi(os.Args[2])
	var gateways resolver.State
	for _, url := range os.Args[3:] {
		gateways.Addresses = append(gateways.Addresses, resolver.Address{Addr: strings.TrimPrefix(url, "http://")})
	}
	names := manual.NewBuilderWithScheme("fixed")
	names.InitialState(gateways)
	conn, err := grpc.NewClient("fixed:///gateways", grpc.WithResolvers(names), grpc.WithDefaultServiceConfig(policy),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	stub := pb.NewKeelhaulClient(conn)
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+os.Args[1])

	var acknowledged, failed atomic.Int64
	var all sync.WaitGroup
	transfer := &pb.Transaction_Transfer{Transfer: &pb.Transfer{From: 1, To: 2, Asset: 1, Amount: 1}}
	for range senders {
		all.Go(func() {
			for range paymentsEach {
				id := uuid.Must(uuid.NewV7()).String()
				if _, err := stub.Submit(ctx, &pb.SubmitRequest{Id: &id, Txs: []*pb.Transaction{{Operation: transfer}}}); err != nil {
					// The policy gives up after five attempts, or if an answer breaks off after its headers.
					log.Println(err)
					failed.Add(1)
				} else if acknowledged.Add(1) == senders*paymentsEach/2 {
					syscall.Kill(victim, syscall.SIGKILL)
				}
			}
		})
	}
	all.Wait()
	fmt.Println(acknowledged.Load(), failed.Load())
}
