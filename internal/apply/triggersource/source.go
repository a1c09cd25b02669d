// Package triggersource proves what a PL/pgSQL trigger function can do, by parsing a subset of that language:
//
//	function  = [DECLARE {name type [(":=" | "=" | DEFAULT) expression] ";"}] BEGIN {statement} END [";"]
//	statement = IF expression THEN {statement} {ELSIF expression THEN {statement}} [ELSE {statement}] END IF ";"
//	          | (variable | NEW "." column) (":=" | "=") expression ";"
//	          | INSERT INTO table [columns] (VALUES | SELECT) expression ";"
//	          | RAISE level expression ";" | RETURN (NEW | OLD | NULL | COALESCE(NEW, OLD)) ";" | NULL ";"
//
// An expression is any sequence of constants, operators, casts, function calls, variables, fields of NEW and OLD, and the
// keywords in expressionKeywords. It therefore reads no table. The package resolves no name, so the caller must examine every
// function and table that a name of the Summary can denote.
package triggersource

import (
	"slices"
	"strings"

	"pgfanout/internal/format/schema"
)

// Summary lists everything by which a function can depend on more than its row, or have an effect.
type Summary struct {
	// FunctionNames has no schemas. It contains "now" for any other way to read the start time of the transaction.
	FunctionNames []string
	// InsertedTables has an empty Namespace for an unqualified name.
	InsertedTables []schema.TableName
	// AssignedColumns lists the assigned fields of NEW.
	AssignedColumns []string
	// MaySkipChange reports that the function can return OLD or NULL for an INSERT or UPDATE.
	MaySkipChange bool
}

var (
	expressionKeywords = strings.Fields(`and or not is null true false unknown isnull notnull case when then else end in between like ilike
		any all array row coalesce nullif greatest least default current_user session_user current_role user current_date`)
	// functionKeywords are those of expressionKeywords that can also be the name of a function.
	functionKeywords = strings.Fields("is isnull notnull like ilike unknown")
	// queryKeywords can start a subquery, or a clause that reads or assigns.
	queryKeywords    = strings.Fields("select table values with from into")
	timeKeywords     = strings.Fields("current_timestamp current_time localtimestamp localtime")
	triggerVariables = strings.Fields("new old tg_op tg_name tg_when tg_level tg_relid tg_relname tg_table_name tg_table_schema tg_nargs tg_argv")
	raiseLevels      = strings.Fields("debug log info notice warning exception")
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
	p := parser{tokens: tokens, variables: slices.Clone(triggerVariables)}
	if !isSupported || !p.parseFunction() {
		return Summary{}, false
	}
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

func (p *parser) parseName() (name string, isValid bool) {
	next := p.peekToken(0)
	if !next.isName() || slices.ContainsFunc(queryKeywords, func(keyword string) bool { return p.hasPrefix(keyword) }) {
		return "", false
	}
	p.tokens = p.tokens[1:]
	return next.text, true
}

func (p *parser) parseQualifiedName() (name schema.TableName, isValid bool) {
	if name.Name, isValid = p.parseName(); isValid && p.skipPrefix(".") {
		name.Namespace = name.Name
		name.Name, isValid = p.parseName()
	}
	return name, isValid
}

func (p *parser) parseFunction() bool {
	for hasDeclarations := p.skipPrefix("declare"); hasDeclarations && !p.hasPrefix("begin"); {
		name, isValid := p.parseName()
		if !isValid || slices.Contains(p.variables, name) || !p.parseType() || p.skipAny(":=", "=", "default") && !p.parseExpression(";") || !p.skipPrefix(";") {
			return false
		}
		p.variables = append(p.variables, name)
	}
	if !p.skipPrefix("begin") || !p.parseStatements() || !p.skipPrefix("end") {
		return false
	}
	p.skipPrefix(";")
	return len(p.tokens) == 0
}

func (p *parser) parseType() bool {
	if _, isValid := p.parseQualifiedName(); !isValid {
		return false
	}
	p.skipAny("precision", "varying")
	if p.skipPrefix("(") {
		for p.peekToken(0).kind == kindNumber || p.hasPrefix(",") {
			p.tokens = p.tokens[1:]
		}
		if !p.skipPrefix(")") {
			return false
		}
	}
	_ = p.skipPrefix("with", "time", "zone") || p.skipPrefix("without", "time", "zone")
	p.skipPrefix("[", "]")
	return true
}

func (p *parser) parseStatements() bool {
	for !p.hasPrefix("end") && !p.hasPrefix("else") && !p.hasPrefix("elsif") && !p.hasPrefix("elseif") {
		if !p.parseStatement() || !p.skipPrefix(";") {
			return false
		}
	}
	return true
}

func (p *parser) parseStatement() bool {
	switch {
	case p.skipPrefix("if"):
		for hasBranch := true; hasBranch; hasBranch = p.skipAny("elsif", "elseif") {
			if !p.parseExpression("then") || !p.skipPrefix("then") || !p.parseStatements() {
				return false
			}
		}
		return (!p.skipPrefix("else") || p.parseStatements()) && p.skipPrefix("end", "if")
	case p.skipPrefix("insert", "into"):
		return p.parseInsert()
	case p.skipPrefix("raise"):
		return p.skipAny(raiseLevels...) && p.parseExpression(";")
	case p.skipPrefix("return", "old"), p.skipPrefix("return", "null"):
		p.MaySkipChange = true
		return true
	case p.skipPrefix("return", "new"), p.skipPrefix("return", "coalesce", "(", "new", ",", "old", ")"), p.skipPrefix("null"):
		return true
	}
	target, isValid := p.parseQualifiedName()
	if target.Namespace == "new" {
		p.AssignedColumns = append(p.AssignedColumns, target.Name)
	} else if target.Namespace != "" || slices.Index(p.variables, target.Name) < len(triggerVariables) {
		return false
	}
	return isValid && p.skipAny(":=", "=") && p.parseExpression(";")
}

func (p *parser) parseInsert() bool {
	table, isValid := p.parseQualifiedName()
	p.InsertedTables = append(p.InsertedTables, table)
	if isValid && p.skipPrefix("(") {
		for hasColumn := true; hasColumn && isValid; hasColumn = p.skipPrefix(",") {
			_, isValid = p.parseName()
		}
		isValid = isValid && p.skipPrefix(")")
	}
	return isValid && p.skipAny("values", "select") && p.parseExpression(";")
}

// parseExpression stops before the first terminator outside parentheses and brackets, as PL/pgSQL does.
func (p *parser) parseExpression(terminator string) bool {
	for depth := 0; depth > 0 || !p.hasPrefix(terminator); {
		switch next := p.peekToken(0); {
		case next.kind == kindEnd, p.hasPrefix(";"), p.hasPrefix("."), p.hasPrefix(":="): // (value).name can call a function
			return false
		case p.skipAny("(", "["):
			depth++
		case p.skipAny(")", "]"):
			depth--
		case p.skipPrefix("::"):
			if !p.parseType() {
				return false
			}
		case next.isName():
			if !p.parseTerm() {
				return false
			}
		default:
			if next.kind == kindString && strings.Contains(strings.ToLower(next.text), "now") {
				p.FunctionNames = append(p.FunctionNames, "now") // the input of a timestamp
			}
			p.tokens = p.tokens[1:]
		}
	}
	return true
}

// parseTerm parses the part of an expression that starts with a name, without the arguments of a function.
func (p *parser) parseTerm() bool {
	switch {
	case p.skipPrefix("is", "distinct", "from"), p.skipPrefix("is", "not", "distinct", "from"), p.skipPrefix("at", "time", "zone"),
		p.skipPrefix("new", ".", "*"), p.skipPrefix("old", ".", "*"):
		return true
	case p.skipAny(timeKeywords...):
		p.FunctionNames = append(p.FunctionNames, "now")
		return true
	case p.peekToken(1).kind == kindString && p.skipAny("interval", "date", "timestamp", "timestamptz"):
		return true
	case slices.ContainsFunc(functionKeywords, func(keyword string) bool { return p.hasPrefix(keyword, "(") }):
		return false
	case p.skipAny(expressionKeywords...):
		return true
	}
	name, isValid := p.parseQualifiedName()
	switch {
	case p.hasPrefix("("):
		p.FunctionNames = append(p.FunctionNames, name.Name)
		return isValid
	case name.Namespace == "":
		return isValid && slices.Contains(p.variables, name.Name)
	default:
		return isValid && (name.Namespace == "new" || name.Namespace == "old")
	}
}
