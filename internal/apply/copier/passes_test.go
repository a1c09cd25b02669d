package copier

import (
	"testing"
	"time"
)

func TestLastPass(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds []time.Duration // ends with the expected last pass
		isIdle       bool
	}{
		"convergence":    {milliseconds: []time.Duration{90000, 30000, 9000, 3000, 900, 400}},
		"checkpoint":     {milliseconds: []time.Duration{30000, 9000, 3000, 12000, 4000, 1200, 450}},
		"alternation":    {milliseconds: []time.Duration{200000, 4000, 40000, 1500, 8000, 600, 1600, 300}},
		"fixed cost":     {milliseconds: []time.Duration{700, 700, 720, 690, 5000, 800}},
		"divergence":     {milliseconds: []time.Duration{1000, 1100, 1200, 1300, 1400, 1500, 1600}},
		"idle publisher": {milliseconds: []time.Duration{9000, 2000}, isIdle: true},
	} {
		var passes passHistory
		for index, duration := range test.milliseconds {
			if expected, actual := index == len(test.milliseconds)-1, passes.addPass(duration*time.Millisecond, !test.isIdle); actual != expected {
				t.Errorf("%s: pass %d is the last: expected %t, actual %t", name, index, expected, actual)
			}
		}
	}
}
