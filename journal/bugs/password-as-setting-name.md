# The end of a password was sent as the name of a setting

**Found by** an independent test of the privilege fixes, by a model, as a lead.

**Symptom.** For `password=a&SECRET=1` in a URL, the server's error named `SECRET`.

**Cause.** The driver sends each unknown keyword to the server.

**Fix.** A keyword of one word must be one of the few that the server or libpq has. An unencoded fragment with `_` or `.` before its `=` cannot be
told from a setting, and the server still names it.

**Test.** `TestMistypedDSNKeepsThePasswordOutOfPrintedValues`.

**Cost.** None: the server refused such a `dsn` before.
