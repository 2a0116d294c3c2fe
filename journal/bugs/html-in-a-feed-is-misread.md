# HTML in an XML description becomes an object, or is escaped in part

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** A description whose tags are in capitals, or whose outer tag is `<table>` or `<section>`, becomes an object, and a search of `description` finds nothing. HTML in a CDATA section is escaped if a tag follows it.

**Suspected cause.** `XmlOutline.isText` compares names with a short list, by case. `XmlRows.readMarkup` escapes all that came before the first tag.

**To try.** Ignore case, count HTML's tags at any depth, and escape each piece of text by its own kind.

**Test.** `XmlMeaningTest.htmlInCapitalsIsText` is expected to fail.
