package idle

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTaskRepeatsOnlyAfterChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector Detector
		var cursor Cursor
		for _, step := range []struct {
			name     string
			run      func()
			expected bool
		}{
			{"start", func() {}, true},
			{"first snapshot", func() { detector.RecordProbe("7:7:") }, true},
			{"equal snapshot", func() { detector.RecordProbe("7:7:") }, false},
			{"other snapshot", func() { detector.RecordProbe("8:8:") }, true},
			{"activity", detector.RecordActivity, true},
			{"nothing", func() {}, false},
			{"old snapshot", func() { time.Sleep(maxUnchangedAge); detector.RecordProbe("8:8:") }, true},
		} {
			if step.run(); detector.TakeChange(&cursor) != step.expected {
				t.Errorf("%s: expected TakeChange to return %t", step.name, step.expected)
			}
		}
	})
}

func TestSleepOfIdleApplierEndsAtProbeOrActivity(t *testing.T) {
	probe := func(detector *Detector) { detector.RecordProbe("") }
	for name, test := range map[string]struct {
		activityAge, duration, expected time.Duration
		event                           func(*Detector) // follows after 3 s
	}{
		"active":                {entryDelay - 1, time.Second, time.Second, probe},
		"probe":                 {entryDelay, time.Second, 3 * time.Second, probe},
		"activity":              {entryDelay, time.Second, 3 * time.Second, (*Detector).RecordActivity},
		"activity before delay": {entryDelay, 5 * time.Second, 5 * time.Second, (*Detector).RecordActivity},
	} {
		synctest.Test(t, func(t *testing.T) {
			var detector Detector
			detector.RecordActivity()
			time.Sleep(test.activityAge)
			detector.RecordProbe("")
			defer time.AfterFunc(3*time.Second, func() { test.event(&detector) }).Stop()
			startTime := time.Now()
			if err := detector.Sleep(t.Context(), test.duration); err != nil || time.Since(startTime) != test.expected {
				t.Errorf("%s: expected a sleep of %s, actual %s and error %v", name, test.expected, time.Since(startTime), err)
			}
		})
	}
}
