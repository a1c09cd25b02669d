package relay_test

import (
	"net/http"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

// A forwarder's connection belongs to the forwarder's user, whoever its client is.
func TestLoopbackRelayWithCredentialsRefusesItsOwnUserWithoutOne(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	top.Keys = topology.Keys{"credentials_directory": "credentials"}
	requireNoError(t, top.WriteConfig())
	top.MustRunCommand(t, "credentials")
	requireNoError(t, top.Relays[0].Start())
	requireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+top.Relays[0].Address+protocol.PathStatus, nil)
	requireNoError(t, err)
	response, err := new(http.Transport).RoundTrip(request)
	if err == nil {
		requireNoError(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			t.Error("expected a refusal of a request without TLS")
		}
	}
}
