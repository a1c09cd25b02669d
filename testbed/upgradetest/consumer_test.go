package upgradetest

import (
	"context"
	"slices"
	"strings"
	"testing"

	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

// The data of 0.4.0 has no annotations and no names of origins.
func TestConsumerStreamsAfterUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "10f5c061"))
	ctx := t.Context()
	c.Publisher.MustExec(t, "SELECT pg_replication_origin_create('remote')")
	c.prepareTransaction(t, "before_upgrade")
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	c.upgradeDaemons(t)
	consumer, err := c.AddConsumer(ctx, "reports", "slice")
	topology.RequireNoError(t, err)
	consumer.Keys["message_prefixes"] = []string{"outbox"}
	topology.RequireNoError(t, c.WriteConfig())
	c.Publisher.MustExec(t, "COMMIT PREPARED 'before_upgrade'")
	var client *oracle.Client
	topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		if client, err = oracle.ConnectClient(ctx, consumer.GetDSN()); err != nil {
			return err
		}
		if _, err = client.RunCommand(ctx, "CREATE_REPLICATION_SLOT slice TEMPORARY LOGICAL pgoutput"); err == nil {
			err = client.StartStream(ctx, "slice", 0, "proto_version '1'", "publication_names 'slice'", "messages 'true'")
		}
		if err != nil {
			client.Close()
		}
		return err
	}))
	defer client.Close()
	c.Publisher.MustExec(t, "SELECT pg_replication_origin_session_setup('remote'); INSERT INTO orders (id) VALUES (900000); SELECT pg_logical_emit_message(true, 'outbox', 'event')")
	endLSN, err := c.MarkPosition(ctx)
	topology.RequireNoError(t, err)
	messages, err := client.ReadUntil(ctx, endLSN)
	topology.RequireNoError(t, err)
	transactions, err := oracle.GroupMessages(messages)
	topology.RequireNoError(t, err)
	if len(transactions) != 1 || !strings.HasSuffix(string(transactions[0].Origin.Data), "remote\x00") ||
		!slices.EqualFunc(transactions[0].Changes, []byte("IM"), func(change oracle.StreamChange, kind byte) bool { return change.Data[0] == kind }) {
		t.Fatalf("expected one transaction of origin remote with an Insert and a Message, actual %q", messages)
	}
	c.requireEqualWithoutCopy(t)
}
