package keelhaul

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
)

func TestIDsFollowAClockThatIsSetBack(t *testing.T) {
	anHourAhead := time.Now().Add(time.Hour).Round(0)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(anHourAhead))
		NewID()
	})
	before := time.Now().Truncate(time.Millisecond)
	id := uuid.MustParse(NewID())
	made := time.Unix(id.Time().UnixTime())
	if id.Version() != 7 || id.Variant() != uuid.RFC4122 || made.Before(before) || made.After(time.Now()) {
		t.Fatalf("%v is not of version 7, or says that it was made at %v", id, made)
	}
}
