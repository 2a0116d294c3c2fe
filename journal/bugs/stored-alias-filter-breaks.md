# Some stored alias filters no longer parsed

Status: fixed
Kind: other promise

**Found by** a tester of the fixes to definitions.

**How it showed.** A count through an alias that `2e4dda70` stored with an empty `dis_max`, an empty field name or a null in a `wrapper` was a 400.

**Cause.** [A fix](null-ids-delete-everything.md) put those refusals in the parser, which stored filters pass too.

**Fix.** They are in `NullOptions`, which only writes by query and new filters pass. It looks inside a `wrapper`.

**Test.** `StatedDefinitionsTest.aSearchStillParsesWhatAnEarlierReleaseTookAsAFilter`, which was not run without the fix.

**Cost.** None.
