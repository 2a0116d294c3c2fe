# A field that first comes during a redefinition ignores the new dynamic templates

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** `_redefine` adds a rule, and a write brings a field that fits it before the switch. The field keeps the type that the old definition gave it, so a `term` filter can miss it. No error is reported.

**Suspected cause.** `ListingCheck.run` infers new fields by the edition that is searched, and `Definitions.addToNext` copies them to the next.

**To try.** Infer each edition's fields by its own rules, as `TrialReading` does.

**Test.** `DynamicTemplatesTest.aFieldThatComesDuringARedefinitionIsMappedByTheNewRules` is expected to fail.
