package nodetree

import (
	"errors"
	"reflect"
	"strings"
	"testing"
)

const sampleTree = `{OPEXPR :opno 98 :opretset false :args ({VAR :varnullingrels (b) :name a\ \{b} {CONST :constvalue 2 [ 24 -128 255 ]}) :other <>}`

var malformedTrees = []string{
	"", "<>", "token", "{", "{}", "{A", "{A :a", "{A :a }", "{A a b}", "{A :a (}", "{A :a )}", "{A} {B}", `{A :a \`, "{A :a 1 [ 256 ]}", "{A :a 1 [ 1",
	"{A :a " + strings.Repeat("(", 2*maxDepth) + strings.Repeat(")", 2*maxDepth) + "}",
}

func TestParse(t *testing.T) {
	expected := &Node{"OPEXPR", map[string]Value{
		"opno": {Token: "98"}, "opretset": {Token: "false"}, "other": {},
		"args": {List: []Value{
			{Node: &Node{"VAR", map[string]Value{"varnullingrels": {List: []Value{{Token: "b"}}}, "name": {Token: `a\ \{b`}}}},
			{Node: &Node{"CONST", map[string]Value{"constvalue": {Token: "2", Datum: []byte{24, 128, 255}}}}},
		}},
	}}
	if actual, err := Parse(sampleTree); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v, %v", expected, actual, err)
	}
	for _, text := range malformedTrees {
		if _, err := Parse(text); !errors.Is(err, ErrMalformed) {
			t.Errorf("%.40q: expected ErrMalformed, actual %v", text, err)
		}
	}
}

func TestReader(t *testing.T) {
	node, err := Parse(sampleTree)
	if err != nil {
		t.Fatal(err)
	}
	r := &Reader{Node: node}
	if r.ReadInteger("opno") != 98 || r.ReadBool("opretset") || len(r.ReadNodes("args")) != 2 || len(r.ReadNodes("other")) != 0 || r.Err != nil {
		t.Errorf("unexpected field value or error %v", r.Err)
	}
	for name, read := range map[string]func(*Reader){
		"integer": func(r *Reader) { r.ReadInteger("args") }, "boolean": func(r *Reader) { r.ReadBool("opno") },
		"node": func(r *Reader) { r.ReadNode("other") }, "list": func(r *Reader) { r.ReadNodes("absent") },
	} {
		r := &Reader{Node: node}
		if read(r); !errors.Is(r.Err, ErrMalformed) {
			t.Errorf("%s: expected ErrMalformed, actual %v", name, r.Err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range append(malformedTrees, sampleTree) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if node, err := Parse(text); (err == nil && node.Type == "") || (err != nil && !errors.Is(err, ErrMalformed)) {
			t.Errorf("expected a node with a type or ErrMalformed, actual %+v, %v", node, err)
		}
	})
}
