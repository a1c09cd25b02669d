package relay_test

import (
	"crypto/tls"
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
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	for _, scheme := range []string{"http", "https"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, scheme+"://"+top.Relays[0].Address+protocol.PathStatus, nil)
		requireNoError(t, err)
		if response, err := transport.RoundTrip(request); err == nil {
			requireNoError(t, response.Body.Close())
			if response.StatusCode == http.StatusOK {
				t.Errorf("expected a refusal of an %s request without a credential", scheme)
			}
		}
	}
}
