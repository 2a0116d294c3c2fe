# An XML feed's text is garbled with no warning

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** A feed declares ISO-8859-1 and has Windows' apostrophes, dashes or euro signs. They become invisible control characters, as do `&#146;` and `&#128;`. UTF-8 under that label is garbled too, and so is the second of two joined feeds that differ in encoding.

**Cause.** The parser decodes by the first label alone, and ISO-8859-1 has a character for every byte.

**Fix.** The controls from U+0080 to U+009F become the signs of windows-1252, as in a browser. Ids from content are still made of the controls, so they stay. Text that looks like UTF-8 under another label, and joined feeds with different labels, need `--encoding`.

**Test.** `XmlMeaningTest.windowsSignsUnderALabelOfLatin1AreNotLost`, `aReferenceToAControlIsTheSignOfWindows` and `textInAnotherEncodingThanTheDeclaredIsRefused`.

**Cost.** One more look at each character.
