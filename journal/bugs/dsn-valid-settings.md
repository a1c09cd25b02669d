# The check for misplaced passwords refused valid settings

**Found by** an independent test of the fixes to adoption and schema commands, by a model (`adoption/dsn_refuses_valid_values`).

**Symptom.** `options='-c app.audit_bypass=on'` and an `application_name` with `:` and `@` were refused.

**Cause.** The pattern for hosts and names also applied to free text.

**Fix.** A setting's value is refused only for a whole password keyword or a URL.

**Test.** `TestParseDSNAcceptsSpecialCharacters`.

**Cost.** None.
