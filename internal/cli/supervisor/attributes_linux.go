package supervisor

import "syscall"

// newProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the
// supervisor, and stops the child if the supervisor is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
