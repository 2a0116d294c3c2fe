# A field that first comes during a redefinition ignores the new dynamic templates

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** `_redefine` adds a rule, and a write brings a field that fits it before the switch. The field keeps the type that the old definition gave it, so a `term` filter can miss it. No error is reported.

**Cause.** `ListingCheck.run` infers new fields by the edition that is searched, and `Definitions.addToNext` copies them to the next.

**Fix.** `ListingCheck` infers each edition's new fields by that edition's rules, and one change adds both sets. Nothing is copied from one edition to the other.

**Test.** `DynamicTemplatesTest.aFieldThatComesDuringARedefinitionIsMappedByTheNewRules`.

**Cost.** A listing that brings a field during a redefinition is read twice more.
