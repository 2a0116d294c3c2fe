# Which XML element gets a field's name depends on the order of the listings

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** Items have `job:city` and `company:city`. The feed's next copy starts with a job that lacks the first, and `city` is then the employer's in every listing, with exit code 0.

**Suspected cause.** `XmlOutline.nameFields` gives the bare name to the first element that it meets in the file.

**To try.** Let a name depend on the element alone, or record each name's owner in the mapping's `_meta`.

**Test.** `XmlMeaningTest.anItemsFieldsDoNotDependOnTheItemsBeforeIt` is expected to fail.
