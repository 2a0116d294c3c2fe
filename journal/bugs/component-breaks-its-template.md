# A changed component broke the templates that use it

Status: fixed
Kind: other promise

**Found by** a tester of clients, as a lead.

**How it showed.** Once a component had lost an analyzer, every write that would create an index got a 400.

**Cause.** A component was checked alone.

**Fix.** Each template that uses it is checked too. A restore skips that, since it replaces those next.

**Test.** `AdminRequestsTest.aComponentCannotChangeSoThatATemplateOfItBreaks`.

**Cost.** None.
