package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pgfanout/testbed/pgserver"
)

const (
	serverVersion = 18
	// subscriberServerCount is the number of freight's subscriptions. Further subscribers share these servers.
	subscriberServerCount = 14
	// maxDelayedCount limits the prepared transactions that await a delayed verdict.
	maxDelayedCount = 1000
)

// walSizes holds the MiB of WAL that the publisher, the first two subscribers and each other
// subscriber write in a scenario of the default size.
var walSizes = []float64{1536, 1536, 384, 256}

// serverProfile is what a scenario changes in the servers.
type serverProfile struct {
	publisherSettings, subscriberSettings map[string]string
	// flushDelay is added to each flush of a subscriber.
	flushDelay time.Duration
	// subscriberWALSize, if not 0, replaces the subscribers' elements of walSizes.
	subscriberWALSize float64
}

func (p serverProfile) isEqual(other serverProfile) bool {
	return p.flushDelay == other.flushDelay && p.subscriberWALSize == other.subscriberWALSize &&
		maps.Equal(p.publisherSettings, other.publisherSettings) && maps.Equal(p.subscriberSettings, other.subscriberSettings)
}

// cluster starts the servers on demand and keeps them for successive scenarios of one profile.
type cluster struct {
	options *Options
	profile serverProfile
	servers [1 + subscriberServerCount]*pgserver.Server // the publisher, then the subscribers
}

func (c *cluster) getPublisher() *pgserver.Server { return c.servers[0] }

func (c *cluster) getSubscriber(index int) *pgserver.Server {
	return c.servers[1+index%subscriberServerCount]
}

func getMemorySize() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid pointer
	return info.Totalram * uint64(info.Unit)
}

// describe returns the conditions of the measurements.
func (c *cluster) describe() string {
	text := fmt.Sprintf("PostgreSQL %d, fsync=on, %d cores, %d GiB of memory, scale %g", serverVersion, runtime.NumCPU(), getMemorySize()>>30, c.options.Scale)
	if c.options.HasSuperuserTables {
		text += ", a superuser's tables"
	}
	if c.options.CoreCount > 0 {
		text += fmt.Sprintf(", restricted to %d cores", c.options.CoreCount)
	}
	if len(c.options.PublisherSettings)+len(c.options.SubscriberSettings) > 0 {
		text += fmt.Sprintf(", overridden on the publisher %v and on the subscribers %v", c.options.PublisherSettings, c.options.SubscriberSettings)
	}
	if c.options.FlushDelay > 0 {
		text += fmt.Sprintf(", %v added to each flush of a subscriber", c.options.FlushDelay)
	}
	return text
}

func (c *cluster) getSettings(index int, walSize int64) map[string]string {
	settings := map[string]string{
		"fsync":                     "on",
		"shared_buffers":            fmt.Sprintf("%dMB", min(2048, getMemorySize()>>20/48)),
		"wal_buffers":               "64MB",
		"max_connections":           "300",
		"max_prepared_transactions": strconv.Itoa(maxDelayedCount + 500),
		// Checkpoints run between the timed intervals.
		"checkpoint_timeout": "1h",
		"max_wal_size":       "16GB",
		"min_wal_size":       fmt.Sprintf("%dMB", walSize>>20),
		// Built-in replication with 100 subscriptions, each of which copies two tables at once.
		"max_wal_senders":                 "330",
		"max_replication_slots":           "330",
		"max_active_replication_origins":  "100",
		"max_logical_replication_workers": "40",
		"max_worker_processes":            "48",
		"wal_retrieve_retry_interval":     "100ms",
	}
	if index == 0 {
		settings["max_connections"] = strconv.Itoa(c.options.OpenCount + c.options.ConnectionCount + 400)
		maps.Copy(settings, c.profile.publisherSettings)
		maps.Copy(settings, c.options.PublisherSettings)
	} else {
		settings["wal_level"] = "replica"
		settings["archive_mode"] = "on"
		settings["archive_command"] = "true"
		maps.Copy(settings, c.profile.subscriberSettings)
		maps.Copy(settings, c.options.SubscriberSettings)
	}
	return settings
}

// start starts the missing servers among the publisher and the first subscriberCount subscribers.
func (c *cluster) start(ctx context.Context, subscriberCount int, profile serverProfile) error {
	if !profile.isEqual(c.profile) {
		if err := c.close(); err != nil {
			return err
		}
		c.profile = profile
	}
	var group errgroup.Group
	for index := range 1 + min(subscriberCount, subscriberServerCount) {
		if c.servers[index] != nil {
			continue
		}
		group.Go(func() (err error) {
			unscaledSize := walSizes[min(index, len(walSizes)-1)]
			if index > 0 {
				unscaledSize = cmp.Or(profile.subscriberWALSize, unscaledSize)
			}
			walSize := int64(max(32, unscaledSize*c.options.Scale)) << 20
			// Built-in replication names its copy slots after the subscriber's system identifier.
			options := pgserver.Options{Version: serverVersion, Settings: c.getSettings(index, walSize), NeedsUniqueSystemID: true}
			if index > 0 {
				options.FlushDelay = profile.flushDelay + c.options.FlushDelay
			}
			c.servers[index], err = pgserver.Start(ctx, options)
			if err != nil {
				return err
			}
			return errors.Join(c.servers[index].Exec(ctx, "postgres", "CREATE ROLE application"), c.servers[index].PreallocateWAL(ctx, walSize))
		})
	}
	return group.Wait()
}

// forEachServer calls action concurrently for the started servers.
func (c *cluster) forEachServer(action func(*pgserver.Server) error) error {
	var group errgroup.Group
	for _, server := range c.servers {
		if server != nil {
			group.Go(func() error { return action(server) })
		}
	}
	return group.Wait()
}

// writeCheckpoints gives every timed interval the same start: no dirty buffers, and recycled WAL.
func (c *cluster) writeCheckpoints(ctx context.Context) error {
	return c.forEachServer(func(server *pgserver.Server) error {
		if !server.IsRunning() {
			return nil
		}
		return server.Exec(ctx, "postgres", "CHECKPOINT")
	})
}

func (c *cluster) close() error {
	err := c.forEachServer((*pgserver.Server).Close)
	clear(c.servers[:])
	return err
}

// measureFlushTime returns the mean time that a synchronous commit takes beyond an asynchronous one
// on an idle server.
func measureFlushTime(ctx context.Context, server *pgserver.Server) (time.Duration, error) {
	const commitCount = 1000
	conn, err := server.Connect(ctx, "postgres")
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	elapsed := map[string]time.Duration{}
	for _, mode := range []string{"off", "on"} {
		if _, err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS flush_probe (id int); SET synchronous_commit = "+mode); err != nil {
			return 0, err
		}
		startTime := time.Now()
		if _, err := conn.Exec(ctx, fmt.Sprintf("DO $$ BEGIN FOR id IN 1..%d LOOP INSERT INTO flush_probe VALUES (id); COMMIT; END LOOP; END $$", commitCount)); err != nil {
			return 0, err
		}
		elapsed[mode] = time.Since(startTime)
	}
	return max(time.Microsecond, (elapsed["on"]-elapsed["off"])/commitCount), nil
}
