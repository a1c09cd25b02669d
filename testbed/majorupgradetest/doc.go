// Package majorupgradetest runs `pgfanout upgrade-publisher` around a real pg_upgrade.
package majorupgradetest
