# An XML element with attributes is text in one file and an object in the next

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** A feed has `<salary currency="GBP">30000</salary>` or the same element empty. A file of changes that has only empty ones gets every row refused. If such a file comes first, the field is mapped as an object, and later salaries are refused.

**Suspected cause.** `XmlOutline.isText` judges by one file, and `XmlRows` is not given the mapping.

**To try.** Let the index's mapping decide. For a new field, choose a shape that text can join later.

**Test.** `LoadIntoAnIndexIT.aFileOfChangesWhoseElementsAreAllEmptyLoadsAsTheWholeFeedDoes` is expected to fail.
