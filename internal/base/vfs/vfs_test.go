package vfs

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
)

// failingLinkFS returns linkErr from Link.
type failingLinkFS struct {
	FS
	linkErr error
}

func (f failingLinkFS) Link(string, string) error { return f.linkErr }

func TestLinkPrefix(t *testing.T) {
	for name, test := range map[string]struct {
		filesystem  FS
		expectedErr error
	}{
		"hard link":    {OS, nil},
		"unsupported":  {failingLinkFS{OS, syscall.EOPNOTSUPP}, nil},
		"forbidden":    {failingLinkFS{OS, syscall.EPERM}, nil},
		"other volume": {failingLinkFS{OS, syscall.EXDEV}, nil},
		"I/O error":    {failingLinkFS{OS, syscall.EIO}, syscall.EIO},
	} {
		oldPath := filepath.Join(t.TempDir(), "rows")
		if err := ReplaceFile(OS, oldPath, []byte("abcdef")); err != nil {
			t.Fatal(err)
		}
		if err := LinkPrefix(test.filesystem, oldPath, oldPath+".linked", 4); !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: expected error %v, actual %v", name, test.expectedErr, err)
		}
		if actual, err := ReadFile(OS, oldPath+".linked"); test.expectedErr == nil && string(actual) != "abcd" {
			t.Errorf(`%s: expected "abcd", actual %q and error %v`, name, actual, err)
		}
	}
}
