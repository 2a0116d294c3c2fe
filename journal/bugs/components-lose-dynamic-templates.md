# An index template drops the dynamic templates of its components

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** If two of the components, the template and the request's body have `dynamic_templates`, the index gets only the last list, with no error. A field that was meant to be a `keyword` becomes `text`, and a `term` filter misses it.

**Suspected cause.** `Templates.merged` calls `MappingOverlay.replace`, which replaces the list whole.

**To try.** Merge the lists by name, in the order of the layers. Under `/_template`, OpenSearch does replace the list.

**Test.** `DynamicTemplatesTest.anIndexHasTheRulesOfAllItsComponents` is expected to fail.
