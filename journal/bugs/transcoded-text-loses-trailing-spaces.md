# A converted value lost its trailing spaces in a shorter varchar

**Found by** an independent test of clients, by a model (`encodings/transcoded_text_loses_trailing_spaces`).

**Symptom.** Between encodings without a direct conversion, a `varchar(5)` on the subscriber silently stored `cafés ` without its space.

**Cause.** `checkLength` read the text after its conversion in place had overwritten it.

**Fix.** The text and its UTF-8 [no longer share a buffer](encodings-without-conversion.md).

**Test.** The script.

**Cost.** One allocation for each value that such a pair of servers sends as text.
