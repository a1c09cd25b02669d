package probe

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestPercentileIsThatOfTheSlowestSubscriber(t *testing.T) {
	startTime := time.Unix(0, 0)
	samples := make(Samples, 2)
	for index := range 100 {
		commitTime := startTime.Add(time.Duration(index) * time.Second)
		samples[0] = append(samples[0], Sample{commitTime, time.Duration(100-index) * time.Millisecond})
		samples[1] = append(samples[1], Sample{commitTime, 60 * time.Millisecond})
	}
	for percent, expected := range map[float64]float64{50: 60, 99: 99, 100: 100} {
		if actual := samples.GetPercentile(percent); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("percentile %g: expected %g, actual %g", percent, expected, actual)
		}
	}
	if actual := samples.SelectInterval(startTime.Add(20*time.Second), startTime.Add(30*time.Second)); len(actual[0]) != 10 || actual[0][0] != samples[0][20] {
		t.Errorf("expected the samples 20 to 29, actual %v", actual[0])
	}
}

func TestMeterSamplesRowsOnlyOnceTheyAreVisible(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	publisher, err := topology.CreateDatabase(t.Context(), server, "publisher", Schema+PublisherSQL)
	topology.RequireNoError(t, err)
	subscriber, err := topology.CreateDatabase(t.Context(), server, "subscriber", Schema)
	topology.RequireNoError(t, err)
	meter, err := StartMeter(t.Context(), publisher.GetDSN(), []string{subscriber.GetDSN()})
	topology.RequireNoError(t, err)
	defer meter.Close()
	const countQuery = "SELECT count(*) FROM lag_probe"
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		rowCount, err := topology.QueryValue[int](ctx, publisher.GetDSN(), countQuery)
		if err == nil && rowCount < 3 {
			err = errors.New("fewer than 3 probe rows")
		}
		return err
	}))
	visibleTime := time.Now()
	subscriber.MustExec(t, "INSERT INTO lag_probe VALUES (1000000)")
	samples, err := meter.Finish()
	topology.RequireNoError(t, err)
	rowCount, err := topology.QueryValue[int](t.Context(), publisher.GetDSN(), countQuery)
	if err != nil || len(samples[0]) != rowCount {
		t.Fatalf("sample count: expected %d, actual %d, error %v", rowCount, len(samples[0]), err)
	}
	for _, sample := range samples[0] {
		if sample.CommitTime.Add(sample.Lag).Before(visibleTime) {
			t.Errorf("sample %v ends before the subscriber had the row", sample)
		}
	}
}
