# One odd job turns an XML object into markup in all listings

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** One job has text beside the `<min>` and `<max>` of its salary. Every job's salary becomes a string of tags, so a range on `salary.min` finds nothing. In an index that has the object, every row with a salary is refused.

**Cause.** One element with text beside a child made its whole path markup.

**Fix.** The mapping decides. In a new field, text among tags fits either shape, so it takes that of the other listings. If some can only be text and others only objects, `load` asks for `--type`.

**Test.** `XmlMeaningTest.strayTextInOneJobLeavesTheOthersObjectsAlone` and `aNewFieldOfBothTextAndObjectsNeedsAType`.

**Cost.** A new field with both shapes needs `--type` once. It used to be stored, and not searchable.
