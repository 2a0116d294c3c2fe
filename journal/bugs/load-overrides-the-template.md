# `load` emptied a template's filtered alias

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** JSON Lines created an index under a template. One customer's board was empty, and the grade `1.10` was stored as a number.

**Cause.** That of [the same fault with a table](load-overrides-template.md).

**Fix.** The same.

**Test.** `FeedsIT.aNewIndexTakesItsTemplatesFields`.

**Cost.** No more.
