# Collapsing joined the value -2^63 with the listings that have none

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** One hit stood for both groups, where OpenSearch gives two.

**Cause.** `Collapse` sorted by the field with -2^63 for a missing value, and a hit's group is that sort value.

**Fix.** A number's group is a text, `SortKey.NumberAsText`, so it travels and merges as a keyword does, which has a value for none. The packed answers are unchanged.

**Test.** `FacetsIT.theLeastLongIsAGroupOfItsOwn`.

**Cost.** A collapse on a number makes a short string for each listing that contends for the page.
