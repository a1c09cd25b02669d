// Package tablecache maps the descriptors of the stream to models of the subscriber's tables, and discards the models that DDL has outdated.
package tablecache
