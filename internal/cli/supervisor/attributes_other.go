//go:build !linux

package supervisor

import "syscall"

// newProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the
// supervisor.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
