# One odd job turns an XML object into markup in all listings

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** One job has text beside the `<min>` and `<max>` of its salary. Every job's salary becomes a string of tags, so a range on `salary.min` finds nothing. In an index that has the object, every row with a salary is refused.

**Suspected cause.** `XmlOutline.add` sets `mixed` for the whole path. `isText` also holds if any one child has the name of an HTML tag.

**To try.** Take a path for markup only if its tags are HTML's or most of its elements are mixed. Otherwise put the stray text in `text`.

**Test.** `XmlMeaningTest.strayTextInOneJobLeavesTheOthersObjectsAlone` is expected to fail.
