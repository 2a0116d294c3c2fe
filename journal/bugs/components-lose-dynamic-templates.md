# An index template drops the dynamic templates of its components

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** If two of the components, the template and the request's body have `dynamic_templates`, the index gets only the last list, with no error. A field that was meant to be a `keyword` becomes `text`, and a `term` filter misses it.

**Cause.** `Templates.merged` calls `MappingOverlay.replace`, which replaces the list whole.

**Fix.** The layers of a composable template are merged by the rules' names, in their order. Under `/_template` the list is still replaced, as in OpenSearch.

**Test.** `DynamicTemplatesTest.anIndexHasTheRulesOfAllItsComponents`.
