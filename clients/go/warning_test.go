package keelhaul

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul/pb"
)

type warningGateway struct{ pb.UnimplementedKeelhaulServer }

func (warningGateway) Submit(context.Context, *pb.SubmitRequest) (*pb.SubmitReply, error) {
	return &pb.SubmitReply{Results: []*pb.TransactionResult{{Seq: 1, Status: "ok"}}, Warning: proto.String("careful")}, nil
}

func TestAReplyKeepsItsWarning(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterKeelhaulServer(server, warningGateway{})
	go server.Serve(listener)
	defer server.Stop()
	client, err := New(Options{Gateways: []string{"http://" + listener.Addr().String()}, Key: "key"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	reply, err := client.Submit(context.Background(), Request{Txs: []*pb.Transaction{Transfer(1, 2, 1, 1)}, Legs: true})
	if reply.GetWarning() != "careful" {
		t.Fatal(reply, err)
	}
}
