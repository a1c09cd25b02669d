// Package vfstest provides a vfs.FS for tests that loses unsynced data, fails chosen operations and has
// a capacity.
package vfstest

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"pgfanout/internal/base/vfs"
)

// Operation names a filesystem call for fault injection.
type Operation string

// The operations of Memory and its files.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationTruncate      Operation = "truncate"
)

// Hook runs before each operation, with no lock held, so it may block or call CloneAfterCrash. If it
// returns an error, the operation fails with that error and has no effect.
type Hook func(operation Operation, path string) error

// Memory is an FS in memory that tracks which changes are durable. Relative paths start at its root.
type Memory struct {
	mutex    sync.Mutex // guards all fields and all nodes
	root     *node
	hook     Hook
	capacity int64
	// unsyncedLinks lists the directory changes that a crash may lose. Each element is atomic.
	unsyncedLinks [][]link
}

// node is a directory if children is not nil, and otherwise a file.
type node struct {
	children, syncedChildren map[string]*node
	data, syncedData         []byte
	unsyncedWrites           []fileWrite
}

// link sets one entry of a directory. A nil target removes the entry.
type link struct {
	directory *node
	name      string
	target    *node
}

const defaultCapacity = 1 << 40

// NewMemory returns an empty filesystem with a capacity of 1 TiB.
func NewMemory() *Memory { return &Memory{root: newDirectory(), capacity: defaultCapacity} }

func newDirectory() *node {
	return &node{children: map[string]*node{}, syncedChildren: map[string]*node{}}
}

// SetHook replaces the hook; nil removes it.
func (m *Memory) SetHook(hook Hook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// SetCapacity limits the total size of all files. A write that exceeds it stores the bytes that fit
// and fails with syscall.ENOSPC.
func (m *Memory) SetCapacity(capacity int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacity
}

// runOperation calls the hook, then action with the mutex held.
func (m *Memory) runOperation(operation Operation, path string, action func() error) (err error) {
	m.mutex.Lock()
	hook := m.hook
	m.mutex.Unlock()
	if hook != nil {
		err = hook(operation, path)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

func (m *Memory) findNode(path string) *node {
	current := m.root
	for _, name := range splitPath(path) {
		if current = current.children[name]; current == nil {
			return nil
		}
	}
	return current
}

func (m *Memory) findDirectory(path string) (*node, error) {
	switch directory := m.findNode(path); {
	case directory == nil:
		return nil, syscall.ENOENT
	case directory.children == nil:
		return nil, syscall.ENOTDIR
	default:
		return directory, nil
	}
}

// findLink returns the directory entry of path. Its target is nil if only the directory exists.
func (m *Memory) findLink(path string) (link, error) {
	path = filepath.Clean("/" + path)
	directory, err := m.findDirectory(filepath.Dir(path))
	if err != nil {
		return link{}, err
	}
	name := filepath.Base(path)
	return link{directory: directory, name: name, target: directory.children[name]}, nil
}

func (m *Memory) findExistingLink(path string) (link, error) {
	entry, err := m.findLink(path)
	if err == nil && entry.target == nil {
		err = syscall.ENOENT
	}
	return entry, err
}

func (l link) applyTo(children map[string]*node) {
	if l.target == nil {
		delete(children, l.name)
	} else {
		children[l.name] = l.target
	}
}

func (m *Memory) setLinks(links ...link) {
	for _, entry := range links {
		entry.applyTo(entry.directory.children)
	}
	m.unsyncedLinks = append(m.unsyncedLinks, links)
}

// Create implements FS.
func (m *Memory) Create(path string) (file vfs.File, err error) {
	err = m.runOperation(OperationCreate, path, func() error {
		entry, err := m.findLink(path)
		switch {
		case err != nil:
			return err
		case entry.target == nil:
			entry.target = &node{}
			m.setLinks(entry)
		case entry.target.children != nil:
			return syscall.EISDIR
		default:
			entry.target.applyWrite(fileWrite{isTruncation: true})
		}
		file = &memoryFile{filesystem: m, node: entry.target, path: path, isWritable: true}
		return nil
	})
	return file, err
}

// Open implements FS.
func (m *Memory) Open(path string) (vfs.File, error) { return m.openFile(path, false) }

// OpenReadWrite implements FS.
func (m *Memory) OpenReadWrite(path string) (vfs.File, error) { return m.openFile(path, true) }

func (m *Memory) openFile(path string, isWritable bool) (file vfs.File, err error) {
	err = m.runOperation(OperationOpen, path, func() error {
		target := m.findNode(path)
		if target == nil {
			return syscall.ENOENT
		}
		file = &memoryFile{filesystem: m, node: target, path: path, isWritable: isWritable}
		return nil
	})
	return file, err
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.runOperation(OperationRemove, path, func() error {
		entry, err := m.findExistingLink(path)
		if err != nil {
			return err
		}
		if len(entry.target.children) > 0 {
			return syscall.ENOTEMPTY
		}
		m.removeTree(entry)
		return nil
	})
}

// RemoveAll implements FS.
func (m *Memory) RemoveAll(path string) error {
	return m.runOperation(OperationRemove, path, func() error {
		if entry, err := m.findExistingLink(path); err == nil {
			m.removeTree(entry)
		}
		return nil
	})
}

func (m *Memory) removeTree(entry link) {
	for _, name := range slices.Sorted(maps.Keys(entry.target.children)) {
		m.removeTree(link{directory: entry.target, name: name, target: entry.target.children[name]})
	}
	m.setLinks(link{directory: entry.directory, name: entry.name})
}

func (m *Memory) findLinkPair(oldPath, newPath string) (source, destination link, err error) {
	if source, err = m.findExistingLink(oldPath); err == nil {
		destination, err = m.findLink(newPath)
	}
	return source, destination, err
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.runOperation(OperationRename, oldPath, func() error {
		source, destination, err := m.findLinkPair(oldPath, newPath)
		if err != nil {
			return err
		}
		if destination.target != nil && destination.target.children != nil {
			return syscall.EEXIST
		}
		source.target, destination.target = nil, source.target
		m.setLinks(source, destination)
		return nil
	})
}

// Link implements FS.
func (m *Memory) Link(oldPath, newPath string) error {
	return m.runOperation(OperationCreate, newPath, func() error {
		source, destination, err := m.findLinkPair(oldPath, newPath)
		if err != nil {
			return err
		}
		if destination.target != nil {
			return syscall.EEXIST
		}
		destination.target = source.target
		m.setLinks(destination)
		return nil
	})
}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(directory string) error {
	return m.runOperation(OperationMkdir, directory, func() error {
		current := m.root
		for _, name := range splitPath(directory) {
			if current.children[name] == nil {
				current.children[name] = newDirectory()
				m.syncLinks(current)
			}
			if current = current.children[name]; current.children == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements FS.
func (m *Memory) List(directory string) (names []string, err error) {
	err = m.runOperation(OperationList, directory, func() error {
		target, err := m.findDirectory(directory)
		if err == nil {
			names = slices.Sorted(maps.Keys(target.children))
		}
		return err
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(directory string) error {
	return m.runOperation(OperationSyncDirectory, directory, func() error {
		target, err := m.findDirectory(directory)
		if err == nil {
			m.syncLinks(target)
		}
		return err
	})
}

// syncLinks makes the entries of directory durable. As in a journaling filesystem, a rename between
// two directories becomes durable in both at once.
func (m *Memory) syncLinks(directory *node) {
	synced := map[*node]bool{directory: true}
	for count := 0; count != len(synced); {
		count = len(synced)
		m.unsyncedLinks = slices.DeleteFunc(m.unsyncedLinks, func(links []link) bool {
			if !slices.ContainsFunc(links, func(entry link) bool { return synced[entry.directory] }) {
				return false
			}
			for _, entry := range links {
				synced[entry.directory] = true
			}
			return true
		})
	}
	for target := range synced {
		target.syncedChildren = maps.Clone(target.children)
	}
}

// GetSpace implements FS.
func (m *Memory) GetSpace(string) (vfs.Space, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return vfs.Space{Total: m.capacity, Available: m.getAvailableSize()}, nil
}

func (m *Memory) getAvailableSize() int64 { return max(0, m.capacity-m.root.getTreeSize()) }

func (n *node) getTreeSize() int64 {
	size := int64(len(n.data))
	for _, child := range n.children {
		size += child.getTreeSize()
	}
	return size
}
