# Collapsing joins the value -2^63 with the listings that have none

Status: open
Kind: wrong answer

**Found by** a tester of search answers.

**How it shows.** One hit stands for both groups, where OpenSearch gives two.

**Cause.** `Collapse` sorts by the field with -2^63 for a missing value, and a hit's group is that sort value.

**Fix left to try.** A numeric sort value that says by itself that it is missing, as a keyword's does. That changes the kernel's ranking and the packed answers.

**Test.** `FacetsIT.theLeastLongIsAGroupOfItsOwn`.
