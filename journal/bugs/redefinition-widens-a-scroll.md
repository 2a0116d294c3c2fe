# A redefinition widened a scroll in order of id

Status: fixed
Kind: wrong answer

**Found by** a tester of pinned views.

**How it showed.** A scroll for "nurse" outlived a change to an analyzer that also finds "nurses". Those used up its total, and elasticdump lacked 125 of 1,000 matches.

**Cause.** Only the order was thought to depend on the edition. The plan was the same, and the terms in the index were not.

**Fix.** A redefinition ends every scroll but those of all listings in order of id.

**Test.** `RedefinitionIT.aListingThatCannotBeReadFailsItUntilThatIsMended`.

**Cost.** A scroll with a filter on a field that did not change ends too.
