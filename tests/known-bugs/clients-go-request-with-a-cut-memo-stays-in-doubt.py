"""In Go, a memo that is not UTF-8 makes a request hang until the timeout, and stay in doubt for ever (promises 31 and
70).

`memo[:140]` is the plain way to keep to the limit in Go, and can cut a letter in two. A correct client refuses such a
request as `malformed`, since no copy can ever be applied. This one cannot encode it, but takes that for a broken
connection. It tries until its timeout and says that the outcome is unknown. So does every `Resend`, even once the id
has expired, as none reaches the venue.

With CONTROL=1 the cut is between two letters.
"""

from client_programs import go_program, output_of
from scene import CONTROL, main

SOURCE = """
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"keelhaul.example/keelhaul"
	"keelhaul.example/keelhaul/pb"
)

func main() {
	options, _ := keelhaul.ReadClusterFile(os.Args[1], 1)
	client, _ := keelhaul.New(options)
	length, _ := strconv.Atoi(os.Args[2])
	payment, memo := keelhaul.Transfer(10, 11, 1, 500), strings.Repeat("für Mai ", 20)[6:6+length]
	payment.Memo = &memo
	request, began := keelhaul.Request{ID: keelhaul.NewID(), Txs: []*pb.Transaction{payment}}, time.Now()
	_, err := client.Submit(context.Background(), request)
	for errors.Is(err, keelhaul.ErrOutcomeUnknown) && time.Since(began) < 85*time.Second {
		_, err = client.Resend(context.Background(), request)
	}
	if errors.Is(err, keelhaul.ErrOutcomeUnknown) {
		fmt.Printf("after %.0f s of resends: %v", time.Since(began).Seconds(), err)
	}
}
"""


def scenario(venue):
    broker = go_program(venue.work, SOURCE)
    venue.launch("--executors", 2)
    venue.fund()
    return output_of(broker, venue.dir / "cluster.json", 139 if CONTROL else 140, seconds=150)


main(scenario)
