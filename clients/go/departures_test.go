package keelhaul

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"keelhaul.example/keelhaul/pb"
)

func TestACallThatGRPCRepeatsByItselfIsInDoubt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// This proxy takes the payment, says that it did not, and passes on a refusal of the next copy.
	go func() {
		conn, _ := listener.Accept()
		listener.Close()
		io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
		framer := http2.NewFramer(conn, conn)
		framer.WriteSettings()
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			if data, ok := frame.(*http2.DataFrame); ok && data.StreamID == 1 {
				framer.WriteRSTStream(data.StreamID, http2.ErrCodeRefusedStream)
			} else if ok {
				var block bytes.Buffer
				for _, field := range [][2]string{
					{":status", "200"}, {"content-type", "application/grpc"}, {"grpc-status", "16"}, {"keelhaul-code", "unauthenticated"},
				} {
					hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
				}
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: data.StreamID, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
			}
		}
	}()
	client, err := New(Options{Gateways: []string{"http://" + listener.Addr().String()}, Key: "key"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err = client.Submit(context.Background(), Request{Txs: []*pb.Transaction{Transfer(1, 2, 1, 1)}}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Fatal(err)
	}
}
