package keelhaul

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul/pb"
)

// Every [Error] is exactly one of these, as [errors.Is] tells.
var (
	// ErrRefused means that the call added nothing to the sequence, and never will.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown means that the request may have been sequenced, or may yet be. [Client.Resend] finds out.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrPartlyApplied means that the request had to go in pieces, and that one after the first was refused.
	ErrPartlyApplied = errors.New("partly applied")
)

// Error is the failure of a call.
type Error struct {
	// Code is the API's, such as "overloaded".
	Code    string
	Message string
	// RetryAfter is the wait that the venue asked for, if any.
	RetryAfter time.Duration
	// Next is the number that the API gave with it, to go on from, or else 0.
	Next uint64
	// ID is the id of the request, if the call was a submission.
	ID string
	// Applied has the results of the first transactions, if the request went in pieces.
	Applied []*pb.TransactionResult
	// With "recovered", and with an unknown outcome that it led to, Generation names the venue's new generation, and
	// KeptThrough is the last transaction that is as this client saw it.
	Generation  string
	KeptThrough uint64

	kind error
	// With "too_large", this many of the first transactions would be taken.
	fits int
	// The request's contents alone are at fault.
	final bool
	// The gateway, or something in between, does not know the call.
	isUnimplemented bool
	// The call went through a proxy, which may have sent a copy before the one that was refused.
	isProxied bool
}

func (e *Error) Error() string { return fmt.Sprintf("keelhaul: %v: %s: %s", e.kind, e.Code, e.Message) }
func (e *Error) Unwrap() error { return e.kind }

// isOverload reports whether the venue, or this broker's share of it, is full.
func (e *Error) isOverload() bool {
	return e.Code == "overloaded" || e.Code == "settlement_backlog" || e.Code == "storage_full"
}

// isFault reports whether another gateway may do better.
func (e *Error) isFault() bool { return e.kind == ErrOutcomeUnknown || e.Code == "unavailable" }

// isFinal reports whether a refusal holds for every copy of the request, and not only for the one that was refused.
func (e *Error) isFinal() bool {
	// A gateway of 0.5.0 says "final" of passing refusals too.
	mayBeFinal := e.Code == "malformed" || e.Code == "too_large" || e.Code == "forbidden"
	return e.final && mayBeFinal || e.Code == "expired" || e.Code == "id_conflict"
}

// blamesCall reports whether a call of several requests was refused for its own form, which says nothing of any of them.
func (e *Error) blamesCall() bool {
	return e.isUnimplemented || e.Code == "malformed" || e.Code == "too_large" || e.Code == "not_found"
}

// A code that is not listed here promises nothing.
var refusals = []string{
	"malformed", "too_large", "unauthenticated", "forbidden", "not_found", "pruned", "id_conflict", "expired",
	"overloaded", "settlement_backlog", "unavailable", "halted", "storage_full", "recovered",
}

func unknown(message string) *Error {
	return &Error{kind: ErrOutcomeUnknown, Code: "outcome_unknown", Message: message}
}

func unavailable(message string) *Error {
	return &Error{kind: ErrRefused, Code: "unavailable", Message: message}
}

// explain adds what to look for, where gRPC's own words do not tell. It has no types for these errors.
func explain(err error) string {
	switch message := status.Convert(err).Message(); {
	case strings.Contains(message, "server preface"):
		return message + " (the port may expect TLS, or be a proxy's that does not pass gRPC on)"
	case strings.Contains(message, "no application protocol") || lacksTrailers(err):
		return message + " (a proxy does not keep to HTTP/2, which gRPC needs)"
	default:
		return message
	}
}

// lacksTrailers reports whether a proxy has dropped a call's status. A gateway sends a reply only if the call succeeds.
func lacksTrailers(err error) bool { return strings.Contains(err.Error(), "without sending trailers") }

// failureOf reads a failed call's trailers. Its gRPC status would not do: UNAVAILABLE may be a broken connection too.
func failureOf(err error, trailer metadata.MD) *Error {
	text := func(name string) string { return append(trailer.Get(name), "")[0] }
	number := func(name string) uint64 { parsed, _ := strconv.ParseUint(text(name), 10, 64); return parsed }
	failure := failureFrom(&pb.Error{
		Code:         text("keelhaul-code"),
		Message:      explain(err),
		Next:         proto.Uint64(number("keelhaul-next")),
		Fits:         proto.Uint32(uint32(number("keelhaul-fits"))),
		Final:        proto.Bool(text("keelhaul-final") == "true"),
		RetryAfterMs: proto.Uint32(uint32(number("keelhaul-retry-after-ms"))),
		Generation:   proto.String(text(generationHeader)),
		KeptThrough:  proto.Uint64(number("keelhaul-kept-through")),
	})
	failure.isUnimplemented = status.Code(err) == codes.Unimplemented
	return failure
}

func failureFrom(told *pb.Error) *Error {
	failure := unknown(told.GetMessage())
	if slices.Contains(refusals, told.GetCode()) {
		failure.kind, failure.Code, failure.fits, failure.final = ErrRefused, told.Code, int(told.GetFits()), told.GetFinal()
		failure.Next = told.GetNext()
		failure.RetryAfter = time.Duration(told.GetRetryAfterMs()) * time.Millisecond
	}
	if failure.Code == "recovered" {
		failure.Generation, failure.KeptThrough = told.GetGeneration(), told.GetKeptThrough()
	}
	return failure
}
