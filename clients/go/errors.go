package keelhaul

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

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
func (e *Error) isFinal() bool { return e.final || e.Code == "expired" || e.Code == "id_conflict" }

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

// failureOf reads a failed call's trailers. Its gRPC status would not do: UNAVAILABLE may be a broken connection too.
func failureOf(err error, trailer metadata.MD) *Error {
	text := func(name string) string { return append(trailer.Get(name), "")[0] }
	number := func(name string) int { parsed, _ := strconv.Atoi(text(name)); return parsed }
	failure := unknown(status.Convert(err).Message())
	if code := text("keelhaul-code"); slices.Contains(refusals, code) {
		failure.kind, failure.Code, failure.fits = ErrRefused, code, number("keelhaul-fits")
		failure.final = text("keelhaul-final") == "true"
		failure.RetryAfter = time.Duration(number("keelhaul-retry-after-ms")) * time.Millisecond
	}
	if failure.Code == "recovered" {
		failure.Generation = text(generationHeader)
		failure.KeptThrough, _ = strconv.ParseUint(text("keelhaul-kept-through"), 10, 64)
	}
	return failure
}
