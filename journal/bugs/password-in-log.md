# A mistyped `dsn` put its password into logs

**Found by** an independent test of privileges and secrets, by a model (`guards/password_reaches_log`).

**Symptom.** With an unescaped `@`, an empty value before `password=`, or a space before a URL, every program printed the
password.

**Cause.** Such a `dsn` parses, with the password in the host, the database or a setting's name, which connection errors quote.

**Fix.** `config.ParseDSN` is the only parser. It trims spaces, and refuses a result whose printable values contain a password's
keyword, a URL or a stray `@`. A password that was typed as a valid user name or setting cannot be recognized.

**Test.** `TestMistypedDSNKeepsThePasswordOutOfPrintedValues`.

**Cost.** An `@` in a URL's database name must be percent-encoded.
