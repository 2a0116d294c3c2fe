# An XML element with attributes is text in one file and an object in the next

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** A feed has `<salary currency="GBP">30000</salary>` or the same element empty. A file of changes that has only empty ones gets every row refused. If such a file comes first, the field is mapped as an object, and later salaries are refused.

**Cause.** An element's shape was judged by one file, without the mapping.

**Fix.** The mapping decides. In a new field, the attributes of an empty element stand beside it, so that text can join later. Text that comes to an object is its field `text`.

**Test.** `LoadIntoAnIndexIT.aFileOfChangesWhoseElementsAreAllEmptyLoadsAsTheWholeFeedDoes`, `FeedRecordIT.anElementThatIsEmptyAtFirstCanHaveTextLater` and `textJoinsAnObjectOfTheIndex`.

**Cost.** In a new index, `<site city="York"/>` gives `site_city`, unless the definition maps `site` as an object.
