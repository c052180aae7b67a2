package keelhaul

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/stats"
)

// departures counts how often a call has left. gRPC sends one again by itself after REFUSED_STREAM, even with retries
// turned off, and HAProxy says that of calls which it has passed on.
type departures struct{}

func countingDepartures(ctx context.Context) (context.Context, *atomic.Int32) {
	count := new(atomic.Int32)
	return context.WithValue(ctx, departures{}, count), count
}

func (departures) HandleRPC(ctx context.Context, event stats.RPCStats) {
	count, isCounted := ctx.Value(departures{}).(*atomic.Int32)
	if _, hasLeft := event.(*stats.OutHeader); isCounted && hasLeft {
		count.Add(1)
	}
}

func (departures) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (departures) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (departures) HandleConn(context.Context, stats.ConnStats)                       {}
