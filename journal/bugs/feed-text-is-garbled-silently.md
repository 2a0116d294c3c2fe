# An XML feed's text is garbled with no warning

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** A feed declares ISO-8859-1 and has Windows' apostrophes, dashes or euro signs. They become invisible control characters, as do `&#146;` and `&#128;`. UTF-8 under that label is garbled too, and so is the second of two joined feeds that differ in encoding.

**Suspected cause.** `Xml`'s constructor leaves decoding to the parser, which settles it once, by the label.

**To try.** Read ISO-8859-1 as windows-1252, as browsers do, or stop at U+0080 to U+009F. Refuse a later document that declares another encoding.

**Test.** `XmlMeaningTest.windowsSignsUnderALabelOfLatin1AreNotLost` is expected to fail.
