package vfstest

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"pgfanout/internal/base/vfs"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func requireContents(t *testing.T, filesystem vfs.FS, path, expected string) {
	t.Helper()
	if actual, err := vfs.ReadFile(filesystem, path); err != nil || string(actual) != expected {
		t.Fatalf("%s: expected %q, actual %q, error %v", path, expected, actual, err)
	}
}

func TestMemoryBehavesLikeOS(t *testing.T) {
	for name, filesystem := range map[string]vfs.FS{"OS": vfs.OS, "Memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			first := filepath.Join(directory, "first")
			second := filepath.Join(directory, "second")
			if _, err := filesystem.Create(first); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("Create without a directory: %v", err)
			}
			requireNoError(t, filesystem.MkdirAll(directory), filesystem.MkdirAll(directory), vfs.ReplaceFile(filesystem, first, []byte("abcdef")))
			file, err := filesystem.OpenReadWrite(first)
			requireNoError(t, err, file.Truncate(2))
			_, err = file.WriteAt([]byte("z"), 3)
			requireNoError(t, err, vfs.RenameDurably(filesystem, first, second))
			requireContents(t, filesystem, second, "ab\x00z")
			if names, _ := filesystem.List(directory); !slices.Equal(names, []string{"second"}) || filesystem.Remove(directory) == nil {
				t.Fatalf("expected a directory with one file, actual %v", names)
			}
			if space, err := filesystem.GetSpace(directory); err != nil || space.Available >= space.Total {
				t.Fatalf("space %+v, error %v", space, err)
			}
			requireNoError(t, filesystem.RemoveAll(filepath.Dir(directory)), filesystem.RemoveAll(directory))
			if exists, err := vfs.PathExists(filesystem, directory); exists || err != nil {
				t.Fatalf("after RemoveAll: exists %t, error %v", exists, err)
			}
			size, _ := file.GetSize()
			if count, err := file.ReadAt(make([]byte, 9), 1); size != 4 || count != 3 || !errors.Is(err, io.EOF) {
				t.Fatalf("removed file: size %d, count %d, error %v", size, count, err)
			}
			requireNoError(t, file.Close())
		})
	}
}

func TestCrashLosesOnlyUnsyncedChanges(t *testing.T) {
	filesystem := NewMemory()
	requireNoError(t, vfs.ReplaceFile(filesystem, "/synced", []byte("ab")))
	file, err := filesystem.OpenReadWrite("/synced")
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("cd"), 2)
	requireNoError(t, err, filesystem.Rename("/synced", "/renamed"))
	requireContents(t, filesystem.CloneAfterCrash(nil), "/synced", "ab")

	outcomes := map[string]bool{}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		clone := filesystem.CloneAfterCrash(random)
		names, err := clone.List("/")
		if err != nil || len(names) != 1 {
			t.Fatalf("the rename is not atomic: names %v, error %v", names, err)
		}
		data, err := vfs.ReadFile(clone, names[0])
		requireNoError(t, err)
		outcomes[names[0]] = true
		outcomes[string(data)] = true
	}
	expected := []string{"synced", "renamed", "ab", "abc", "abcd", "abc\x00", "ab\x00\x00"}
	if len(outcomes) != len(expected) || slices.ContainsFunc(expected, func(outcome string) bool { return !outcomes[outcome] }) {
		t.Fatalf("expected outcomes %q, actual %v", expected, outcomes)
	}
}

func TestCapacityAndHookFailOperations(t *testing.T) {
	filesystem := NewMemory()
	filesystem.SetCapacity(3)
	if err := vfs.ReplaceFile(filesystem, "/file", []byte("abcde")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("expected ENOSPC, actual %v", err)
	}
	filesystem.SetHook(func(operation Operation, _ string) error {
		if operation == OperationRemove {
			return syscall.EIO
		}
		return nil
	})
	if err := filesystem.Remove("/file" + vfs.TemporarySuffix); !errors.Is(err, syscall.EIO) {
		t.Fatalf("expected EIO, actual %v", err)
	}
	requireContents(t, filesystem, "/file"+vfs.TemporarySuffix, "abc")
}
