# Two encodings without a direct conversion did not replicate

Found by an independent test of the decoder, by a model: `decoder/encodings_without_direct_conversion_block`.

**Symptom.** From WIN1252 to LATIN1, the subscription was `blocked` before its first row.

**Cause.** The applier sets `client_encoding` to the publisher's encoding, and PostgreSQL converts few pairs without UTF8.

**Fix.** For such a pair, `sqlconn.SetEncoding` selects UTF8 and replaces the socket by a transcoder, after the login, so channel binding still works. That converts SQL,
errors, and the parameters and results whose types the server has described. The writers convert row values themselves, and send as text each type whose binary format mixes
strings with other bytes. `verify` and partition bounds convert through UTF8 in SQL. No other pair uses the transcoder.

**Rejected.** `CREATE DEFAULT CONVERSION` needs a C function, and the built-in ones reject any other pair. Sending unconverted bytes is right only for ASCII.

**Wrong guesses.** The scenarios and the random rounds were run once from WIN1252 to LATIN9, which found two mistakes. A statement that was prepared before the transcoder
had no types, so its `bytea` was read as text. The send format of `tsquery` has text, so `verify` reported equal values as different.

**Test.** `testbed/compat/testdata/transcoding.txt` and `TestSetEncodingWithoutDirectConversion`. The two tests of the refusal now use EUC_TW.

**Cost.** Such a pair converts each string twice; this was not measured. A publisher in EUC_TW or EUC_JIS_2004, for which Go has no tables, still needs a direct conversion;
`check` and the applier refuse any other pair at the start, with the remedy. A database in MULE_INTERNAL refuses every connection of pgfanout, because it has no conversion to UTF8.

**Found afterwards** by an independent test, by a model. Go's tables for ISO 8859 lack the control characters (`encodings/transcoder_rejects_control_characters`), which are now added.
A large value was copied several times (`encodings/transcoded_row_exceeds_applier_memory`), and is now converted into one buffer. A value in an EUC encoding, or of a type
that is sent as text, was still copied. Both are now converted in place, in chunks of 64 KiB, at the cost of a second pass that measures the result. For 150 MiB, the peaks of the variants
`euc` and `array` fell from 600 and 668 MiB to 340 and 371 MiB.

The applier still held the value and its UTF-8 at once, which took 637 MiB if each character grew from one byte to three (variant `non_ascii`). A text of 16 KiB or more now stays in the publisher's
encoding until the pipeline converts it in chunks into the socket, which replaces the conversion in place. The scenario "large values between small ones" checks the contents.
