# HTML in an XML description becomes an object, or is escaped in part

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** A description whose tags are in capitals, or whose outer tag is `<table>` or `<section>`, becomes an object, and a search of `description` finds nothing. HTML in a CDATA section is escaped if a tag follows it.

**Cause.** Only an element's own children were compared with HTML's tags, and by case. All text before the first tag was escaped, CDATA too.

**Fix.** A field that the index has as text is text, whatever its tags. In a new field, case is ignored, and so are outer tags that jsoup knows and that hold only HTML. CDATA is never escaped.

**Test.** `XmlMeaningTest.htmlInCapitalsIsText`, `htmlInsideOtherTagsIsText`, `anObjectMayHoldHtml` and `cdataIsNotEscapedOnEitherSideOfATag`.

**Cost.** An index that has such a description as an object keeps it so. Load the feed into a new one.
