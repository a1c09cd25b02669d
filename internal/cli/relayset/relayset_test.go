package relayset

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

// startRelays returns a set of relays, each of which gives one response, a value or an error, to every request.
func startRelays(t *testing.T, responses ...any) *Set {
	t.Helper()
	cfg := &config.Config{}
	for _, response := range responses {
		refusal, _ := response.(error)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { protocol.WriteResponse(writer, response, refusal) }))
		t.Cleanup(server.Close)
		cfg.Relays = append(cfg.Relays, config.Relay{Address: server.Listener.Addr().String()})
	}
	set, err := New(cfg, Operator)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(set.Close)
	return set
}

func TestCallAnyFailsOnlyIfEveryRelayFails(t *testing.T) {
	dropSlot := func(client *protocol.Client) error { return client.DropSlot(t.Context(), "billing") }
	if err := startRelays(t, errors.New("first"), struct{}{}).CallAny(dropSlot); err != nil {
		t.Error(err)
	}
	if err := startRelays(t, errors.New("first"), errors.New("second")).CallAny(dropSlot); err == nil || !strings.Contains(err.Error(), "first\nsecond") {
		t.Errorf("expected both errors, actual %v", err)
	}
}

func TestGetStatusesKeepsTheOrderOfTheConfiguration(t *testing.T) {
	statuses, errs := startRelays(t, errors.New("starting"), protocol.Status{Relay: protocol.RelayStatus{Name: "second"}}).GetStatuses(t.Context())
	if statuses[0] != nil || errs[0] == nil || errs[1] != nil || statuses[1].Relay.Name != "second" {
		t.Errorf("actual statuses %v, errors %v", statuses, errs)
	}
}

func TestAddVerdictsCombinesTheRelays(t *testing.T) {
	const unknown = protocol.VerdictUnknown
	set := startRelays(t, errors.New("starting"),
		[]protocol.Verdict{protocol.VerdictCommit, unknown, unknown}, []protocol.Verdict{unknown, protocol.VerdictRollback, unknown, protocol.VerdictCommit})
	transactions := make([]protocol.PreparedTransaction, 3)
	set.AddVerdicts(t.Context(), "billing", transactions)
	expected := []protocol.PreparedTransaction{{Verdict: protocol.VerdictCommit}, {Verdict: protocol.VerdictRollback}, {Verdict: unknown}}
	if !slices.Equal(transactions, expected) {
		t.Errorf("expected %v, actual %v", expected, transactions)
	}
}
