package order

import (
	"testing"

	"pgfanout/internal/base/pg"
)

func TestPrepareIsPassedOnlyWithItsVerdict(t *testing.T) {
	state := State{
		Settings: Settings{PreparesToResend: []pg.LSN{20}}, Position: pg.Position{LSN: 50},
		Prepared: map[pg.LSN]Prepared{30: {LSN: 30}}, Deferred: map[pg.LSN]bool{40: true},
	}
	for lsn, expected := range map[pg.LSN]bool{10: true, 20: false, 30: false, 40: false, 50: false} {
		if actual := state.HasPassed(lsn); actual != expected {
			t.Errorf("HasPassed(%s): expected %t, actual %t", lsn, expected, actual)
		}
	}
}
