package protocol

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/socketowner"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol/credential"
)

const (
	// dialTimeout limits the TCP and TLS handshakes together.
	dialTimeout = 2 * time.Second
	// slotRequestTimeout limits a request for which the relay writes to the publisher.
	slotRequestTimeout = 20 * time.Second
)

// Client sends requests to one relay. It is safe for concurrent use.
type Client struct {
	relay   config.Relay
	loadTLS func() (*tls.Config, error)
	http    *http.Client
	// mayOmitTLS is true for a loopback relay without a credentials_directory.
	mayOmitTLS bool
}

// NewClient returns a client that authenticates as identity. It opens no connection.
func NewClient(cfg *config.Config, relay *config.Relay, identity credential.Identity) (*Client, error) {
	client := &Client{relay: *relay, loadTLS: func() (*tls.Config, error) { return credential.LoadClientTLS(cfg, identity) }}
	client.mayOmitTLS = config.IsLoopbackAddress(relay.Address) && cfg.CredentialsDirectory == ""
	if !client.mayOmitTLS {
		if _, err := client.loadTLS(); err != nil {
			return nil, err
		}
	}
	client.http = &http.Client{Transport: &http.Transport{
		DialContext: client.dial, DisableCompression: true, IdleConnTimeout: 20 * time.Second,
	}}
	return client, nil
}

// GetRelayName returns the name of the relay.
func (c *Client) GetRelayName() string { return c.relay.Name }

// Close closes the idle connections. Open streams continue.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// SendReport sends an applier's progress. It returns CodeLost if the slot is lost.
func (c *Client) SendReport(ctx context.Context, report Report) (ReportReceipt, error) {
	var receipt ReportReceipt
	err := c.call(ctx, ReadTimeout, http.MethodPost, PathReport, report, &receipt)
	return receipt, err
}

// GetStatus returns the relay's status. A subscription's credential receives only its own slot.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status := &Status{}
	if err := c.call(ctx, ReadTimeout, http.MethodGet, PathStatus, nil, status); err != nil {
		return nil, err
	}
	return status, nil
}

// ResetSlot replaces a slot with its next generation, which awaits the initial copy.
func (c *Client) ResetSlot(ctx context.Context, request ResetRequest) error {
	return c.call(ctx, slotRequestTimeout, http.MethodPost, PathResetSlot, request, &struct{}{})
}

// DropSlot removes a slot. It succeeds if there is none.
func (c *Client) DropSlot(ctx context.Context, name string) error {
	return c.call(ctx, slotRequestTimeout, http.MethodPost, PathDropSlot, SlotRequest{Subscription: name}, &struct{}{})
}

// CheckStandby fails with CodeBlocked if a change of the named slot would await an absent synchronous standby of the publisher.
func (c *Client) CheckStandby(ctx context.Context, name string) error {
	return c.call(ctx, slotRequestTimeout, http.MethodPost, PathStandby, SlotRequest{Subscription: name}, &struct{}{})
}

// OpenBody sends a GET request without a timeout and returns the response body, which the caller
// closes.
func (c *Client) OpenBody(ctx context.Context, path string) (io.ReadCloser, error) {
	body, err := c.send(ctx, http.MethodGet, path, nil)
	return body, wrapError(c.relay.Name, err)
}

// dial omits TLS only if the users of this process and of the relay trust each other.
func (c *Client) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if conn, err = isolation.AdoptSocket(ctx, conn, err); err != nil || c.mayOmitTLS && socketowner.IsTrustMutual(conn, c.relay.DataDirectory) {
		return conn, err
	}
	tlsConfig, err := c.loadTLS()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("a credential is required, except for the relay's own user, and for root if that user owns data_directory: %w", err), conn.Close())
	}
	return credential.SecureConnection(ctx, conn, tlsConfig)
}

// newRequest always uses the scheme http, because dial has already added TLS.
func (c *Client) newRequest(ctx context.Context, method, path string, value any) (*http.Request, error) {
	var body []byte
	if value != nil {
		var err error
		if body, err = json.Marshal(value); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.relay.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", jsonContentType)
	return request, nil
}

func (c *Client) send(ctx context.Context, method, path string, value any) (io.ReadCloser, error) {
	request, err := c.newRequest(ctx, method, path, value)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // omits the URL
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(readRefusal(response), response.Body.Close())
	}
	return response.Body, nil
}

func (c *Client) call(ctx context.Context, timeout time.Duration, method, path string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := c.send(ctx, method, path, request)
	if err != nil {
		return wrapError(c.relay.Name, err)
	}
	text, err := io.ReadAll(io.LimitReader(body, MaxBodySize))
	if err = errors.Join(err, body.Close()); err == nil {
		err = json.Unmarshal(text, response)
	}
	return wrapError(c.relay.Name, err)
}

// readRefusal returns the error of a response that does not have the expected status.
func readRefusal(response *http.Response) error {
	text, err := io.ReadAll(io.LimitReader(response.Body, MaxBodySize))
	if err != nil {
		return err
	}
	if refusal := parseRefusal(text); refusal != nil {
		return refusal
	}
	return failure.New(failure.CodeFormatMismatch, "unexpected response %q: expected a relay with protocol %s, actual another release or another program", response.Status, Version)
}

// parseRefusal returns nil if text is not an Error.
func parseRefusal(text []byte) *Error {
	refusal := &Error{}
	if json.Unmarshal(text, refusal) != nil || refusal.Code == "" {
		return nil
	}
	return refusal
}

// wrapError adds the relay's name to a transport error, and returns a refusal or nil unchanged.
func wrapError(relayName string, err error) error {
	if err == nil {
		return nil
	}
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	return fmt.Errorf("relay %s: %w", relayName, err)
}
