package relay

import (
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/peers"
)

// maxRefusedReportAge is the age above which a refused report does not show that its applier still runs.
const maxRefusedReportAge = 10 * time.Second

var protocolPattern = regexp.MustCompile(`^v[0-9]{1,4}$`)

// refusedReport is the last report from an applier of another release.
type refusedReport struct {
	protocol   string
	receivedAt time.Time
}

// releaseBridge answers the requests of other releases. It translates no stream.
type releaseBridge struct {
	*server
	refusedReports sync.Map // of refusedReport, by the name of a configured subscription
}

// handleOtherReport refuses the report, of which it reads only the field that every release has.
func (b *releaseBridge) handleOtherReport(_ http.ResponseWriter, request *http.Request, sender caller) error {
	var body protocol.SlotRequest
	version := request.PathValue("version")
	if protocolPattern.MatchString(version) && sender.readSlotRequest(request, maxSmallRequestSize, &body, &body.Subscription) == nil {
		if _, err := b.config.getConfig().GetSubscription(body.Subscription); err == nil {
			b.refusedReports.Store(body.Subscription, refusedReport{protocol: version, receivedAt: time.Now()})
		}
	}
	return protocol.NewVersionError(b.name)
}

func (b *releaseBridge) handleCommonStatus(writer http.ResponseWriter, _ *http.Request, sender caller) error {
	status := b.getVisibleStatus(sender)
	status.Relay.Protocol = protocol.Version
	for index := range status.Slots {
		if value, isRefused := b.refusedReports.Load(status.Slots[index].Name); isRefused && time.Since(value.(refusedReport).receivedAt) < maxRefusedReportAge {
			status.Slots[index].RefusedProtocol = value.(refusedReport).protocol
		}
	}
	protocol.WriteResponse(writer, status, nil)
	return nil
}

// handlePreviousStatus serves the commands of release 0.4.0, which ignore BootstrapID and NeedsRebuild. Its relays and appliers use
// the same path. With the true values they would send appliers here, try to copy this log, or start a new one and lose every slot.
func (b *releaseBridge) handlePreviousStatus(writer http.ResponseWriter, _ *http.Request, sender caller) error {
	status := b.getVisibleStatus(sender)
	status.Relay.BootstrapID, status.Relay.NeedsRebuild = -1, false
	status.Relay.OldestActiveLSN = 0 // verify then selects another relay
	protocol.WriteResponse(writer, status, nil)
	return nil
}

func (r *relay) countPeersOfOtherRelease() int {
	return len(slices.DeleteFunc(r.peers.ListPeers(), func(peer peers.Peer) bool { return !peer.Status.IsOtherRelease() }))
}
