package apply

import "time"

const (
	// confirmInterval separates the reports of the position to the relay, and the checks of the session's connections.
	confirmInterval = 200 * time.Millisecond
	// A restarted relay or subscriber receives changes again within a second.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 400 * time.Millisecond
)
