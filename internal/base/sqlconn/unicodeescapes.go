package sqlconn

// FormatUnicodeEscapes returns an expression for the text of deparsedSQL, an expression such as a call of pg_get_expr. Unless
// the client has the server's encoding, its constants and identifiers get the form U&'\+0020ac', because a client
// receives an error instead of a character that its encoding lacks.
func FormatUnicodeEscapes(deparsedSQL string) string {
	return `(SELECT CASE WHEN deparsed !~ '[^\x01-\x7f]' OR current_setting('client_encoding') = 'SQL_ASCII'
		OR current_setting('server_encoding') IN (current_setting('client_encoding'), 'SQL_ASCII', 'MULE_INTERNAL') THEN deparsed ELSE (
		SELECT string_agg(CASE WHEN token[1] !~ '[^\x01-\x7f]' THEN token[1] ELSE 'U&' || (
			SELECT string_agg(CASE WHEN length(bytes) = 1 THEN replace(symbol, '\', '\\') ELSE '\+' || lpad(to_hex((
				SELECT sum((get_byte(bytes, byte_index) & CASE byte_index WHEN 0 THEN 127 >> length(bytes) ELSE 63 END) << 6 * (length(bytes) - 1 - byte_index))
				FROM unnest('{0,1,2,3}'::int4[]) byte_index WHERE byte_index < length(bytes))), 6, '0') END, '' ORDER BY symbol_number)
			FROM string_to_table(token[1], NULL) WITH ORDINALITY symbols (symbol, symbol_number), convert_to(symbol, 'UTF8') bytes) END, '' ORDER BY token_number)
		FROM regexp_matches(deparsed, '(?:''[^'']*'')+|(?:"[^"]*")+|[^''"]+', 'g') WITH ORDINALITY tokens (token, token_number)) END
	FROM (SELECT ` + deparsedSQL + ` OFFSET 0) unescaped (deparsed))`
}
