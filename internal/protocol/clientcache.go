package protocol

import (
	"sync"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

// ClientCache keeps one client for each relay, so that periodic requests need no TLS handshake. It is safe for concurrent use.
type ClientCache struct {
	Identity credential.Identity

	mutex   sync.Mutex // guards clients
	clients map[clientKey]*Client
}

type clientKey struct{ relayName, address, credentialsDirectory string }

// GetClient returns a client that the caller must not close.
func (c *ClientCache) GetClient(cfg *config.Config, relay *config.Relay) (*Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := clientKey{relay.Name, relay.Address, cfg.CredentialsDirectory}
	if client := c.clients[key]; client != nil {
		return client, nil
	}
	client, err := NewClient(cfg, relay, c.Identity)
	if err != nil {
		return nil, err
	}
	if c.clients == nil {
		c.clients = map[clientKey]*Client{}
	}
	c.clients[key] = client
	return client, nil
}

// Close closes the idle connections of all clients.
func (c *ClientCache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, client := range c.clients {
		client.Close()
	}
}
