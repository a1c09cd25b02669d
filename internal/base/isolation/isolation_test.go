package isolation

import (
	"context"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"io/fs"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestPanicCutsOffTask(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func(ctx context.Context) error {
		socket, err := net.Dial("tcp", listener.Addr().String())
		_, err = AdoptSocket(ctx, socket, err)
		return err
	}
	var taskContext context.Context
	err = Run(t.Context(), time.Hour, func(ctx context.Context) error {
		taskContext = ctx
		if err := dial(ctx); err != nil {
			return err
		}
		var group sync.WaitGroup
		group.Go(func() {
			defer ContainPanic(ctx)
			panic("test panic")
		})
		group.Wait()
		t.Error("the goroutine that has panicked counts as finished")
		return nil
	})
	if !errors.Is(err, ErrAbandoned) || !strings.Contains(err.Error(), "test panic") || !strings.Contains(err.Error(), "isolation_test.go") {
		t.Fatalf("expected ErrAbandoned with the panic and its stack, actual %v", err)
	}
	peer, err := listener.Accept()
	if err == nil {
		err = peer.SetDeadline(time.Now().Add(time.Minute))
	}
	if err == nil {
		_, err = peer.Read(make([]byte, 1))
	}
	if !errors.Is(err, io.EOF) {
		t.Errorf("read of the peer: expected EOF, actual %v", err)
	}
	if err := dial(taskContext); !errors.Is(err, ErrAbandoned) || taskContext.Err() == nil {
		t.Errorf("expected a refused socket and an ended context, actual %v and %v", err, taskContext.Err())
	}
}

func TestTaskIsAbandonedOnlyIfItDoesNotStop(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Run(ctx, time.Hour, func(ctx context.Context) error { return ctx.Err() }); !errors.Is(err, context.Canceled) {
		t.Errorf("task that stops: expected its result, actual %v", err)
	}
	if err := Run(ctx, time.Millisecond, func(context.Context) error { <-t.Context().Done(); return nil }); !errors.Is(err, ErrAbandoned) {
		t.Errorf("task that hangs: expected ErrAbandoned, actual %v", err)
	}
}

// A panic in any other goroutine would end all appliers of a shared process.
func TestEveryGoroutineOfApplierContainsPanics(t *testing.T) {
	files := token.NewFileSet()
	goroutineCount := 0
	checkFunction := func(function ast.Expr) {
		goroutineCount++
		if literal, isLiteral := function.(*ast.FuncLit); isLiteral && len(literal.Body.List) > 0 {
			if first, isDeferred := literal.Body.List[0].(*ast.DeferStmt); isDeferred && types.ExprString(first.Call.Fun) == "isolation.ContainPanic" {
				return
			}
		}
		t.Errorf("%s: expected a function literal that starts with `defer isolation.ContainPanic(ctx)`", files.Position(function.Pos()))
	}
	err := filepath.WalkDir("../../apply", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				checkFunction(node.Call.Fun)
			case *ast.CallExpr:
				if method, isMethod := node.Fun.(*ast.SelectorExpr); isMethod && (method.Sel.Name == "Go" || method.Sel.Name == "TryGo") {
					checkFunction(node.Args[0])
				}
			}
		}
		return nil
	})
	if err != nil || goroutineCount == 0 {
		t.Errorf("expected to find goroutines, actual %d and error %v", goroutineCount, err)
	}
}
