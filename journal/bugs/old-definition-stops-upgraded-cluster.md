# A definition from ed300521 ended the nodes after an upgrade

Status: fixed
Kind: crash or hang

**Found by** a tester of upgrades.

**How it showed.** An index had `"lenient": "False"`, or a date whose `null_value` the new rules did not read. Routers and servers exited as they started.

**Cause.** Stored definitions were held to the rules for new ones, and any failure to parse one was fatal.

**Fix.** `lenient` is respelled. A date that the format does not read is tried as earlier releases read it. An unfit `null_value`, such as one with `IST`, is refused only in a new mapping; in a stored one, a write of a null gets a 400. Anything else [closes only its index](../unreadable-definitions.md).

**Test.** `StoredDefinitionsTest` and `StoredDefinitionsIT`.

**Wrong guesses.** Catching the failure of the parse was not enough: slow analyzers are built at their first use. Their options are now checked at once, without their word lists. A mistake inside such a list would still show only at that use.

**Cost.** One more short build for each definition with slow analyzers.
