# Moving from OpenSearch, or an export, changed listings

Status: fixed
Kind: lost data

**Found by** testers of the clients, of the libraries' use and of the operator's tools.

**How it showed.** `"02134"` became `2134`, and `"18.375"` became `18375`. jq 1.6 rounded long ids and versions, which brought a deleted listing back, and ended the dump at half an emoji.
An exported listing with a number of 998 digits, or with 800 kB of emoji, could not be loaded.

**Cause.** Hits went through the converter for spreadsheets, the manual's dump through jq, and exports through a JSON tree.

**Fix.** `export` and `load` copy the text of a `_source`. Only a line break between tokens becomes a space, since an export and a bulk have a listing a line. A hit's fields get types that take them as they are.
The steps keep the scroll's raw pages, and name the dump only once its last page has come. `load` reports a page that lacked a shard, and `--external-versions` does what jq's filter did.
At first `--decimal-mark` and `--type` for Unix seconds were then ignored for hits, as a tester of this fix found. They are refused, and hits may have any number of unmapped keys (`InferenceTest`).

**Test.** `RestoreIT.theStepsForMovingChangeNothingAndBringBackNothing` runs the page's own commands, with Evenkeel as the old cluster. Also `anExportKeepsEveryByteOfItsListings`.

**Cost.** Each hit is scanned a second time.
