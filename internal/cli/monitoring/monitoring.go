// Package monitoring serves a daemon's HTTP endpoints for Prometheus and for health checks.
//
//	/metrics  the registry, in the Prometheus text format
//	/healthz  200 while the process runs
//	/readyz   200 while the daemon replicates, otherwise 503; the body is the daemon's state
package monitoring

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const requestTimeout = 10 * time.Second

// Readiness tells which states of a daemon count as ready.
type Readiness struct {
	// MetricName is a gauge with the label "state", whose value is 1 for the current state.
	MetricName  string
	ReadyStates []string
}

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry(version string) *prometheus.Registry {
	buildInfo := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "pgfanout_build_info", Help: "The constant 1, labelled with the version of the binary.",
		ConstLabels: prometheus.Labels{"version": version},
	})
	buildInfo.Set(1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildInfo, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// StartServer serves the endpoints at address until stop is called.
func StartServer(address string, gatherer prometheus.Gatherer, readiness Readiness) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve metrics_address: %w", err)
	}
	server := &http.Server{
		Handler: newHandler(gatherer, readiness), ReadHeaderTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: time.Minute,
	}
	go func() { _ = server.Serve(listener) }() // Serve retries temporary errors, and returns after Close
	return func() { _ = server.Close() }, nil
}

func newHandler(gatherer prometheus.Gatherer, readiness Readiness) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		state := getState(gatherer, readiness.MetricName)
		if !slices.Contains(readiness.ReadyStates, state) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = fmt.Fprintln(writer, state)
	})
	return mux
}

func getState(gatherer prometheus.Gatherer, metricName string) string {
	families, _ := gatherer.Gather() // on an error, the result still holds the other collectors' metrics
	for _, family := range families {
		if family.GetName() != metricName {
			continue
		}
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if label.GetName() == "state" && metric.GetGauge().GetValue() == 1 {
					return label.GetValue()
				}
			}
		}
	}
	return "starting"
}
