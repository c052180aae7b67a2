# Go's ids stayed ahead after its clock was put right

**How it showed.** After one id had been made while the clock was an hour fast, every request was `malformed` for an hour.

**Cause.** `uuid.NewV7` never goes back in time.

**Fix.** The client puts the present time in a random UUID, as the other three do.

**Test.** [`submit_test.go`](../../clients/go/submit_test.go), `TestIDsFollowAClockThatIsSetBack`.

**Cost.** None.
