package connection

import "time"

const (
	// ConfirmInterval separates the reports of the position to the relay, and the checks of the session's connections.
	ConfirmInterval = 200 * time.Millisecond
	// A restarted relay or subscriber receives changes again within a second.
	MinReconnectDelay = 100 * time.Millisecond
	MaxReconnectDelay = 400 * time.Millisecond
)
