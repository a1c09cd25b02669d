// Package triggersource proves what a PL/pgSQL trigger function can do, by parsing a subset of that language:
//
//	function  = [DECLARE {name sql ";"}] BEGIN {statement} END [";"]
//	statement = IF sql THEN {statement} {ELSIF sql THEN {statement}} [ELSE {statement}] END IF ";"
//	          | target (":=" | "=") sql ";"
//	          | (INSERT | UPDATE | DELETE | SELECT | WITH | PERFORM | RAISE) sql ";"
//	          | RETURN (NEW | OLD | NULL | COALESCE(NEW, OLD)) ";" | NULL ";"
//	target    = variable ["." field] | NEW "." column
//
// The package does not parse SQL, and resolves no name. It lists each name that stands where SQL permits a function or a table, so
// the caller must examine every object that such a name can denote.
package triggersource

import (
	"slices"
	"strings"

	"pgfanout/internal/format/schema"
)

// Summary lists everything by which a function can depend on more than its row, or have an effect. A table
// has an empty Namespace if its name is unqualified.
type Summary struct {
	// FunctionNames has no schemas, and can have names of other things. It contains "now" for any other way to read the start time of the transaction.
	FunctionNames []string
	// TableNames includes WrittenTables, and can have names of other things.
	TableNames    []schema.TableName
	WrittenTables []schema.TableName
	// ChangesRows reports an UPDATE or DELETE, also as part of another statement.
	ChangesRows bool
	// AssignedColumns lists the assigned fields of NEW.
	AssignedColumns []string
	// MaySkipChange reports that the function can return OLD or NULL.
	MaySkipChange bool
	// MayJoin reports a statement that reads several tables. The planner settings of a batch can make its time quadratic.
	MayJoin bool
}

var (
	statementKeywords = strings.Fields("insert update delete select with perform raise")
	// rejectedNames can reveal a transaction, or declare a variable that is more than a value.
	rejectedNames = strings.Fields("xmin xmax cmin cmax ctid alias cursor")
	// A table follows one of tableKeywords, or one of listSymbols after such a keyword.
	tableKeywords = strings.Fields("from join using table only")
	listSymbols   = strings.Fields(", (")
	timeKeywords  = strings.Fields("current_timestamp current_time localtimestamp localtime")
)

// parser has methods that report false if the source is outside the subset, and then leave the position undefined.
type parser struct {
	Summary
	tokens    []token
	variables []string
}

// Summarize reports false unless source, the body of a function, is in the subset.
func Summarize(source string) (summary Summary, isSupported bool) {
	tokens, isSupported := scanTokens(source)
	p := parser{tokens: tokens}
	isRejected := func(next token) bool { return next.isName() && slices.Contains(rejectedNames, next.text) }
	if !isSupported || slices.ContainsFunc(tokens, isRejected) || !p.parseFunction() {
		return Summary{}, false
	}
	p.MayJoin = hasJoin(tokens)
	slices.Sort(p.FunctionNames)
	p.FunctionNames = slices.Compact(p.FunctionNames)
	return p.Summary, true
}

func (p *parser) peekToken(offset int) token {
	if offset >= len(p.tokens) {
		return token{kind: kindEnd}
	}
	return p.tokens[offset]
}

// hasPrefix reports whether the next tokens are the given words and symbols.
func (p *parser) hasPrefix(texts ...string) bool {
	for offset, text := range texts {
		if next := p.peekToken(offset); next.kind != kindWord && next.kind != kindSymbol || next.text != text {
			return false
		}
	}
	return true
}

// skipPrefix is hasPrefix, and consumes the tokens.
func (p *parser) skipPrefix(texts ...string) bool {
	hasPrefix := p.hasPrefix(texts...)
	if hasPrefix {
		p.tokens = p.tokens[len(texts):]
	}
	return hasPrefix
}

func (p *parser) skipAny(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return p.skipPrefix(text) })
}

func (p *parser) hasAny(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return p.hasPrefix(text) })
}

// peekName returns the next names that periods join.
func (p *parser) peekName() (parts []string) {
	for offset := 0; p.peekToken(offset).isName(); offset += 2 {
		if parts = append(parts, p.tokens[offset].text); p.peekToken(offset+1) != (token{kind: kindSymbol, text: "."}) {
			break
		}
	}
	return parts
}

func (p *parser) parseName() (parts []string) {
	if parts = p.peekName(); parts != nil {
		p.tokens = p.tokens[2*len(parts)-1:]
	}
	return parts
}

func (p *parser) parseFunction() bool {
	for hasDeclarations := p.skipPrefix("declare"); hasDeclarations && !p.hasPrefix("begin"); {
		name := p.parseName()
		if len(name) != 1 || isRowName(name[0]) || !p.scanSQL(";") {
			return false
		}
		p.variables = append(p.variables, name[0])
	}
	if !p.skipPrefix("begin") || !p.parseStatements() || !p.skipPrefix("end") {
		return false
	}
	p.skipPrefix(";")
	return len(p.tokens) == 0
}

func isRowName(name string) bool { return name == "new" || name == "old" }

func (p *parser) parseStatements() bool {
	for !p.hasAny("end", "else", "elsif", "elseif") {
		if !p.parseStatement() {
			return false
		}
	}
	return true
}

func (p *parser) parseStatement() bool {
	switch {
	case p.skipPrefix("if"):
		for hasBranch := true; hasBranch; hasBranch = p.skipAny("elsif", "elseif") {
			if !p.scanSQL("then") || !p.parseStatements() {
				return false
			}
		}
		return (!p.skipPrefix("else") || p.parseStatements()) && p.skipPrefix("end", "if", ";")
	case p.hasAny(statementKeywords...):
		return p.scanSQL(";")
	case p.skipPrefix("return", "old", ";"), p.skipPrefix("return", "null", ";"):
		p.MaySkipChange = true
		return true
	case p.skipPrefix("return", "new", ";"), p.skipPrefix("return", "coalesce", "(", "new", ",", "old", ")", ";"), p.skipPrefix("null", ";"):
		return true
	default:
		return p.parseTarget() && p.skipAny(":=", "=") && p.scanSQL(";")
	}
}

func (p *parser) parseTarget() bool {
	name := p.parseName()
	if len(name) == 2 && name[0] == "new" {
		p.AssignedColumns = append(p.AssignedColumns, name[1])
		return true
	}
	// PL/pgSQL reads a longer name as a label, a record and its field.
	return name != nil && len(name) <= 2 && slices.Contains(p.variables, name[0]) && !isRowName(name[len(name)-1])
}

// scanSQL consumes the first terminator outside parentheses and brackets, at which PL/pgSQL also ends the SQL.
func (p *parser) scanSQL(terminator string) bool {
	hasTableList := false
	for depth := 0; depth > 0 || !p.skipPrefix(terminator); {
		isValid := true
		switch next := p.peekToken(0); {
		case next.kind == kindEnd, p.hasPrefix(";"):
			return false
		case p.skipPrefix("is", "distinct", "from"), p.skipPrefix("is", "not", "distinct", "from"), p.skipPrefix("for", "update"), p.skipPrefix("key", "update"):
		case p.skipPrefix("do", "update"):
			p.ChangesRows = true
		case p.skipPrefix("insert", "into"):
			isValid = p.parseWrittenTable()
		case p.skipPrefix("update"), p.skipPrefix("delete", "from"):
			p.ChangesRows = true
			isValid = p.parseWrittenTable()
		case p.skipPrefix("into"):
			p.skipPrefix("strict")
			for hasTarget := true; hasTarget && isValid; hasTarget = p.skipPrefix(",") {
				isValid = p.parseTarget()
			}
		case p.skipAny(tableKeywords...):
			hasTableList = true
			p.addTable(p.peekName())
		case p.hasPrefix("merge", "into"):
			return false
		case next.isName() || p.hasPrefix("."):
			p.scanName()
		default:
			isListSymbol := p.hasAny(listSymbols...)
			depth += p.scanSymbolOrConstant()
			if hasTableList && isListSymbol {
				p.addTable(p.peekName())
			}
		}
		if !isValid {
			return false
		}
	}
	return true
}

func (p *parser) parseWrittenTable() bool {
	p.skipPrefix("only")
	name := p.parseName()
	if name != nil {
		p.WrittenTables = append(p.WrittenTables, p.addTable(name))
	}
	return name != nil
}

// addTable ignores an empty name.
func (p *parser) addTable(name []string) (table schema.TableName) {
	if len(name) > 1 {
		table.Namespace = name[len(name)-2]
	}
	if name != nil {
		if table.Name = name[len(name)-1]; !slices.Contains(p.TableNames, table) {
			p.TableNames = append(p.TableNames, table)
		}
	}
	return table
}

// scanName also consumes a preceding period. SQL reads value.name as a call of the function name, unless the value has such a field.
func (p *parser) scanName() {
	if p.hasAny(timeKeywords...) {
		p.FunctionNames = append(p.FunctionNames, "now")
	}
	isField := p.skipPrefix(".")
	name := p.parseName()
	switch {
	case isField:
		p.FunctionNames = append(p.FunctionNames, name...)
	case p.hasPrefix("("), len(name) > 2, len(name) == 2 && !isRowName(name[0]):
		p.FunctionNames = append(p.FunctionNames, name[len(name)-1])
	}
}

// scanSymbolOrConstant returns the change of the depth of parentheses and brackets.
func (p *parser) scanSymbolOrConstant() int {
	switch next := p.tokens[0]; {
	case p.skipAny("(", "["):
		return 1
	case p.skipAny(")", "]"):
		return -1
	case next.kind == kindString && nowPattern.MatchString(next.text):
		p.FunctionNames = append(p.FunctionNames, "now")
	}
	p.tokens = p.tokens[1:]
	return 0
}
