package protocol

import (
	"context"

	"pgfanout/internal/base/pg"
)

// PathKeyUpdates is the path of the POST request with a KeyUpdatesRequest.
const PathKeyUpdates = "/" + Version + "/key-updates"

// KeyScanDuration is the time after which a relay answers a KeyUpdatesRequest for a part of the log.
const KeyScanDuration = slotRequestTimeout / 4

// KeyUpdatesRequest asks in which tables of a slice an UPDATE after LSN has changed a key.
type KeyUpdatesRequest struct {
	SlotRequest
	LSN pg.LSN `json:"lsn"`
}

// KeyUpdates is the answer to a KeyUpdatesRequest. It omits the entries that the relay cannot read.
type KeyUpdates struct {
	TableOIDs  []pg.OID `json:"table_oids"`
	ScannedLSN pg.LSN   `json:"scanned_lsn"`
	HasMore    bool     `json:"has_more"` // the log continues after ScannedLSN
}

// ScanKeyUpdates repeats a KeyUpdatesRequest up to the end of the log.
func (c *Client) ScanKeyUpdates(ctx context.Context, subscription string, lsn pg.LSN) (KeyUpdates, error) {
	all := KeyUpdates{ScannedLSN: lsn, HasMore: true}
	for all.HasMore {
		part, err := postRequest[KeyUpdates](ctx, c, PathKeyUpdates, KeyUpdatesRequest{SlotRequest{Subscription: subscription}, all.ScannedLSN})
		if err != nil {
			return all, err
		}
		part.TableOIDs = append(part.TableOIDs, all.TableOIDs...)
		all = part
	}
	return all, nil
}
