package keelhaul

// Thousands of clients lose a gateway together, and their handshakes would hold it up as it returns.

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
)

// A lost gateway is dialed after a random part of redialSpread, unless the others fail a request, or make it late by
// redialLateness.
const redialSpread, redialLateness = 20 * time.Second, 100 * time.Millisecond

// redialBackoff is that random pause, from the second failure on. gRPC does not vary the first.
var redialBackoff = grpcbackoff.Config{
	BaseDelay:  pauseMin,
	Multiplier: float64(redialSpread / pauseMin),
	MaxDelay:   redialSpread / 2,
	Jitter:     1,
}

// keepDialing runs until the connection is closed. gRPC itself dials one that broke only for the next call.
func keepDialing(conn *grpc.ClientConn) {
	for state := conn.GetState(); state != connectivity.Shutdown; state = conn.GetState() {
		ctx, cancel := context.WithTimeout(context.Background(), rand.N(redialSpread))
		if !conn.WaitForStateChange(ctx, state) && state == connectivity.Idle {
			conn.Connect()
		}
		cancel()
	}
}

func (g *gateways) isLost(gateway int) bool { return g.conns[gateway].GetState() != connectivity.Ready }

// choose gives the next gateway in turn, but one that is lost only after all the others have been tried.
func (g *gateways) choose(start int, sentAt map[int]time.Time, tried []bool) int {
	chosen := -1
	for step := range g.conns {
		place := (start + step) % len(g.conns)
		if !tried[place] && !g.isLost(place) {
			return place
		}
		if chosen < 0 && sentAt[place].IsZero() {
			chosen = place
		}
	}
	return chosen
}
