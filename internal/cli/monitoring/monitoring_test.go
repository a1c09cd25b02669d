package monitoring

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestEndpointsFollowTheStateGauge(t *testing.T) {
	registry := NewRegistry("1.2.3")
	state := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "test_state"}, []string{"state"})
	registry.MustRegister(state)
	handler := newHandler(registry, Readiness{MetricName: "test_state", ReadyStates: []string{"streaming"}})
	requireResponse := func(path string, expectedCode int, expectedText string) {
		t.Helper()
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != expectedCode || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf("%s: expected %d %q, actual %d %q", path, expectedCode, expectedText, response.Code, response.Body)
		}
	}
	requireResponse("/readyz", http.StatusServiceUnavailable, "starting")
	state.WithLabelValues("streaming").Set(1)
	requireResponse("/readyz", http.StatusOK, "streaming")
	state.WithLabelValues("streaming").Set(0)
	state.WithLabelValues("conflict").Set(1)
	requireResponse("/readyz", http.StatusServiceUnavailable, "conflict")
	requireResponse("/healthz", http.StatusOK, "ok")
	requireResponse("/metrics", http.StatusOK, `pgfanout_build_info{version="1.2.3"} 1`)
}
