# Which XML element gets a field's name depends on the order of the listings

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** Items have `job:city` and `company:city`. The feed's next copy starts with a job that lacks the first, and `city` is then the employer's in every listing, with exit code 0.

**Cause.** The name without a prefix went to the first element in the file that wanted it.

**Fix.** An element of another namespace keeps its prefix. It fills the bare name only if the index has that alone and no other element could, and each name is [recorded](../what-a-feed-means.md) by its namespace.

**Test.** `XmlMeaningTest.anItemsFieldsDoNotDependOnTheItemsBeforeIt`, and `FeedRecordIT.anotherNamespaceDoesNotFillTheFeedsOwnField` with the three tests after it.

**Cost.** In a new index, `dc:creator` is `dc_creator`, unless the definition maps `creator`.
