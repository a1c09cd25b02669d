package relay

import (
	"context"

	"pgfanout/internal/protocol"
)

func (o operation) readHistogram(ctx context.Context, request protocol.HistogramRequest) (protocol.HistogramResponse, error) {
	primary, err := o.hosts.GetPrimary()
	if err != nil {
		return protocol.HistogramResponse{}, err
	}
	return o.copyResources.ReadHistogram(ctx, primary.Host, o.log, o.subscription, request)
}
