# Parts of a request were dropped or garbled without a word

Status: fixed
Kind: lost data

**Found by** reading the code, and shown by a tester of the clients.

**How it showed.** A raw `#` cut an id short, so another listing was deleted. The 1,025th parameter was ignored, even `op_type=create`. Raw UTF-8 in a URL was garbled.
A gzipped bulk whose second member had a damaged header was half applied, with a 200. `"max_docs": [1]` was ignored. `filter_path` hid a single write's error.

**Cause.** Netty's URL decoder drops a fragment and surplus parameters, and takes each raw byte for a character. The JDK's gzip reader takes a bad header for the end.
`Json.scalars` left out arrays and objects. A failed write was returned as an answer.

**Fix.** `UrlParser` refuses a `#` and bytes that are not UTF-8, reads raw UTF-8, and keeps every parameter. Commons Compress reads gzip. An array or object where a number, flag or
choice belongs is a 400. A failed write is thrown like any error. An action line may also have null fields, `"require_alias": false` and a version such as `7.0`.

**Test.** `HttpServerTest.aUrlIsReadWholeOrRefused` and `aGzipBodyWithADamagedSecondMemberIsRefused`, `BlankNamesIT` and `DocumentsIT`.

**Cost.** Bytes after the last gzip member are a 400.
