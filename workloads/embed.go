// Package workloads embeds the workload directories. README.md describes their files.
package workloads

import "embed"

// Files holds one directory for each workload.
//
//go:embed */*
var Files embed.FS
